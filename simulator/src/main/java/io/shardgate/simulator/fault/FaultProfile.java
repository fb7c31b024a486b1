package io.shardgate.simulator.fault;

import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.RecoveryMessage;
import io.shardgate.core.message.RepairMessage;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.storage.log.ControlEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The faults of one seed. A few kinds that recur reach deeper states than all kinds at once.
 *
 * @param messageTypes the types of messages and log entries that trigger faults, or that faults hold back
 */
record FaultProfile(List<FaultKind> kinds, List<Class<?>> messageTypes) {
    private static final FaultProfile EVERYTHING = new FaultProfile(
            List.of(FaultKind.values()),
            listVariants(
                    ControlMessage.class,
                    DataMessage.class,
                    MoveMessage.class,
                    RepairMessage.class,
                    ReplicationMessage.class,
                    ControlEntry.class));
    private static final FaultProfile FAILOVERS = new FaultProfile(
            List.of(
                    FaultKind.KILL,
                    FaultKind.PAUSE,
                    FaultKind.ISOLATE_WITH_ROUTER,
                    FaultKind.ISOLATE_FROM_CONTROL,
                    FaultKind.ISOLATE_FROM_ROUTERS,
                    FaultKind.CUT_SOME_LINKS,
                    FaultKind.DELAY_LINKS,
                    FaultKind.HOLD_MESSAGES,
                    FaultKind.SLOW_DISK,
                    FaultKind.STALL_LANE,
                    FaultKind.OLD_DISK,
                    FaultKind.EMPTY_DISK,
                    FaultKind.KILL_GROUP,
                    FaultKind.SEVERAL_OLD_DISKS,
                    FaultKind.SWITCH_PRIMARY,
                    FaultKind.ROLL_BACK_METADATA),
            List.of(
                    ControlMessage.JoinGrant.class,
                    ControlMessage.Fence.class,
                    ControlMessage.FenceReply.class,
                    ControlMessage.Appoint.class,
                    ReplicationMessage.PrimaryAnnouncement.class,
                    ReplicationMessage.FollowReply.class,
                    ReplicationMessage.Append.class,
                    ReplicationMessage.Ack.class,
                    DataMessage.DataReply.class,
                    ControlEntry.TermBegin.class));
    private static final FaultProfile IDENTITIES = new FaultProfile(
            List.of(
                    FaultKind.KILL,
                    FaultKind.PAUSE,
                    FaultKind.ISOLATE_WITH_ROUTER,
                    FaultKind.CUT_SOME_LINKS,
                    FaultKind.HOLD_MESSAGES,
                    FaultKind.REPLAY_MESSAGES,
                    FaultKind.LAG,
                    FaultKind.DEPOSE_COORDINATOR,
                    FaultKind.UNMOUNT_DISK,
                    FaultKind.DUPLICATE_ON_EMPTY_DISK,
                    FaultKind.DUPLICATE_ON_OLD_DISK,
                    FaultKind.DUPLICATE_ON_CLONED_DISK,
                    FaultKind.REUSE_ADDRESS,
                    FaultKind.STALE_NAME),
            FAILOVERS.messageTypes);

    private static final List<FaultKind> TRANSIENT_KINDS = List.of(
            FaultKind.KILL,
            FaultKind.CUT_POWER,
            FaultKind.PAUSE,
            FaultKind.ISOLATE,
            FaultKind.ISOLATE_WITH_ROUTER,
            FaultKind.ISOLATE_GROUP,
            FaultKind.CUT_SOME_LINKS,
            FaultKind.DELAY_LINKS,
            FaultKind.HOLD_MESSAGES,
            FaultKind.REPLAY_MESSAGES,
            FaultKind.UNRELIABLE_NETWORK,
            FaultKind.STALE_ROUTER,
            FaultKind.SLOW_DISK,
            FaultKind.STALL_LANE,
            FaultKind.FAIL_COPIES,
            FaultKind.LAG,
            FaultKind.SWITCH_PRIMARY,
            FaultKind.DEPOSE_COORDINATOR);

    private static final FaultProfile MOVES = new FaultProfile(
            List.of(
                    FaultKind.KILL,
                    FaultKind.PAUSE,
                    FaultKind.ISOLATE_WITH_ROUTER,
                    FaultKind.ISOLATE_GROUP,
                    FaultKind.DELAY_LINKS,
                    FaultKind.HOLD_MESSAGES,
                    FaultKind.REPLAY_MESSAGES,
                    FaultKind.UNRELIABLE_NETWORK,
                    FaultKind.STALE_ROUTER,
                    FaultKind.STALL_LANE,
                    FaultKind.LAG,
                    FaultKind.OLD_DISK,
                    FaultKind.EMPTY_DISK,
                    FaultKind.SWITCH_PRIMARY),
            listVariants(MoveMessage.class, ControlEntry.class));

    /** Leaves routers and members behind a split, a move or a failover, where sessions still reach them. */
    private static final FaultProfile STALE_READERS = new FaultProfile(
            List.of(
                    FaultKind.ISOLATE_WITH_ROUTER,
                    FaultKind.ISOLATE_WITH_ROUTER,
                    FaultKind.LAG,
                    FaultKind.STALE_ROUTER),
            List.of(
                    ControlEntry.Split.class,
                    ControlEntry.Split.class,
                    ControlEntry.Handoff.class,
                    DataMessage.DataReply.class));

    private static final FaultProfile DAMAGE = new FaultProfile(
            List.of(
                    FaultKind.DAMAGE_STORE,
                    FaultKind.DAMAGE_STORE,
                    FaultKind.DAMAGE_STORE,
                    FaultKind.ALTER_STORE,
                    FaultKind.FAIL_CHECKPOINTS),
            List.of(
                    RepairMessage.StoreRequest.class,
                    RepairMessage.StoreReply.class,
                    RepairMessage.StoreRelease.class,
                    ControlEntry.ScrubEntry.class));

    /** Chooses among the faults that leave every disk, clock and member list as it is. */
    static FaultProfile createWithoutDataLoss(SeededRandom random) {
        List<FaultKind> kinds = Stream.generate(() -> random.chooseElement(TRANSIENT_KINDS))
                .limit(random.nextInt(1, 5))
                .toList();
        return new FaultProfile(
                kinds,
                random.nextBoolean()
                        ? MOVES.messageTypes
                        : listVariants(ControlMessage.class, RecoveryMessage.class, ReplicationMessage.class));
    }

    static FaultProfile createRandom(SeededRandom random, ClusterSettings settings, RecordLifetime recordLifetime) {
        FaultProfile base = random.nextBoolean(0.4)
                ? EVERYTHING
                : settings.groupCount() == 1 || random.nextBoolean(0.25) ? FAILOVERS : MOVES;
        if (random.nextBoolean(0.25)) {
            base = IDENTITIES;
        } else if (random.nextBoolean(0.15)) {
            base = STALE_READERS;
        }
        List<FaultKind> kinds = new ArrayList<>();
        for (long count = random.nextLogUniform(2, base.kinds.size()); count > 0; count--) {
            kinds.add(random.chooseElement(base.kinds));
        }
        if (recordLifetime == RecordLifetime.PERMANENT && random.nextBoolean(0.3)) {
            kinds.add(FaultKind.SEVERAL_OLD_DISKS);
        }
        if (random.nextBoolean(0.1)) {
            kinds.add(FaultKind.CLOCK_JUMP);
        }
        if (settings.usesSpares()) {
            kinds.add(FaultKind.REPLACE_MEMBER);
        }
        List<Class<?>> messageTypes = new ArrayList<>(base.messageTypes);
        if (random.nextBoolean(0.25)) {
            // Damage matters most where it coincides with the faults of another profile.
            for (int count = kinds.size(); count > 0; count--) {
                kinds.add(random.chooseElement(DAMAGE.kinds));
            }
            messageTypes.addAll(DAMAGE.messageTypes);
        }
        return new FaultProfile(kinds, messageTypes);
    }

    private static List<Class<?>> listVariants(Class<?>... sealedTypes) {
        return Stream.of(sealedTypes)
                .<Class<?>>flatMap(type -> Arrays.stream(type.getPermittedSubclasses()))
                .sorted(Comparator.comparing(Class::getName))
                .toList();
    }
}
