package io.shardgate.simulator.fault;

/** The faults and operator actions that a simulation injects. Each has one faulty host, or starts from one. */
public enum FaultKind {
    KILL,
    CUT_POWER,
    /** All members of the faulty host's group lose power. */
    CRASH_GROUP,
    /** All members of that group exit, and their hosts keep running. */
    KILL_GROUP,
    CRASH_EVERYTHING,
    PAUSE,
    ISOLATE,
    /** The faulty host and one router form their own side, so that clients still reach a former primary. */
    ISOLATE_WITH_ROUTER,
    /** Cuts the faulty host's group off from the other groups, and possibly from the coordinators. */
    ISOLATE_GROUP,
    /** The faulty host can send but not receive, or the reverse. */
    ISOLATE_ONE_WAY,
    /** Cuts the faulty host off from its group and the coordinators, but not from the routers. */
    ISOLATE_FROM_CONTROL,
    /** Cuts the faulty host off from all or some routers, and from nothing else. */
    ISOLATE_FROM_ROUTERS,
    /** Cuts each directed link of the faulty host at random. */
    CUT_SOME_LINKS,
    /** Splits all hosts into two random sides. */
    SPLIT_NETWORK,
    DELAY_LINKS,
    /** Holds back the faulty host's messages of one type, while later ones of other types arrive. */
    HOLD_MESSAGES,
    /** Delivers some of the faulty host's messages a second time, much later. */
    REPLAY_MESSAGES,
    RESET_CONNECTIONS,
    /** Loses, reorders and duplicates messages on all links. */
    UNRELIABLE_NETWORK,
    STALE_ROUTER,
    CLOCK_JUMP,
    SLOW_DISK,
    /** One worker lane starts no task, while the others continue. */
    STALL_LANE,
    FAIL_FSYNC,
    FILL_DISK,
    /** The volume has only a few kilobytes left, so the log must shrink. It may still fill. */
    SHRINK_VOLUME,
    /** Other programs leave each member of the faulty host's group little more than its reserve. */
    FILL_GROUP_VOLUMES,
    FAIL_COPIES,
    EMPTY_DISK,
    OLD_DISK,
    /** Two or three members restart on old disks, which their continuity records reveal. The current disks return later. */
    SEVERAL_OLD_DISKS,
    /** The host restarts on an empty disk, as if its volume failed to mount. Its former disk returns later. */
    UNMOUNT_DISK,
    /** A second process with the faulty host's node ID starts on an empty disk, while the first keeps running. */
    DUPLICATE_ON_EMPTY_DISK,
    DUPLICATE_ON_OLD_DISK,
    DUPLICATE_ON_CLONED_DISK,
    /** The faulty host restarts at another address, and another storage node at its former one. */
    REUSE_ADDRESS,
    /** On some hosts, the faulty host's name resolves to another storage node. */
    STALE_NAME,
    CORRUPT_DISK,
    /** One file of one store gets a wrong checksum. */
    DAMAGE_STORE,
    /** One store gets other content than its replicas, with valid checksums. */
    ALTER_STORE,
    FAIL_CHECKPOINTS,
    LAG,
    OVERLOAD,
    DEPOSE_COORDINATOR,
    LOSE_METADATA_QUORUM,
    ROLL_BACK_METADATA,
    REPLACE_MEMBER,
    SWITCH_PRIMARY,
    SHUT_DOWN,
    DRAIN_GROUP,
    ENABLE_BALANCER
}
