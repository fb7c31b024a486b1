package io.shardgate.core.migration;

import static io.shardgate.core.migration.Format1Type.BOOLEAN;
import static io.shardgate.core.migration.Format1Type.BYTES;
import static io.shardgate.core.migration.Format1Type.INTEGER;
import static io.shardgate.core.migration.Format1Type.defineEnum;
import static io.shardgate.core.migration.Format1Type.defineList;
import static io.shardgate.core.migration.Format1Type.defineNullable;
import static io.shardgate.core.migration.Format1Type.defineRecord;
import static io.shardgate.core.migration.Format1Type.dropValue;

import io.shardgate.core.migration.Format1Type.RecordType;
import java.util.List;
import java.util.Map;

/** The stored records of format 1. That format is released, so their layout here never changes. */
final class Format1Schema {
    /** A record of a sealed interface. Format 1 identifies it by the hash code of {@code name}, and format 2 by {@code tag}. */
    record Variant(String name, int tag, RecordType type) {}

    /** ABSENT, PREPARING, IMPORTING, OWNED, EXPORTING and HANDED_OFF. */
    private static final Format1Type SHARD_PHASE = defineEnum(1, 2, 3, 4, 5, 6);

    /** COPYING, CATCHING_UP and SWITCHING, which become RUNNING; then SWITCHED, COMPLETED and ABORTED. */
    private static final Format1Type MOVE_PHASE = defineEnum(1, 1, 1, 4, 5, 6);

    /** OPERATOR, DRAIN, BALANCER and UNKNOWN. */
    private static final Format1Type INITIATOR = defineEnum(1, 2, 3, 4);

    private static final RecordType MEMBER = defineRecord(/* nodeId */ BYTES, /* address */ BYTES);

    private static final RecordType MEMBERSHIP = defineRecord(/* version */ INTEGER, /* members */ defineList(MEMBER));

    private static final RecordType GROUP_ROUTE = defineRecord(
            /* groupId */ INTEGER, /* term */
            INTEGER, /* roleVersion */
            INTEGER, /* primary */
            MEMBER, /* syncFollower */
            MEMBER, /* asyncFollower */
            MEMBER);

    private static final RecordType SHARD_ROUTE =
            defineRecord(/* shardId */ INTEGER, /* generation */ INTEGER, /* groupId */ INTEGER);

    private static final RecordType TERM_START = defineRecord(/* term */ INTEGER, /* index */ INTEGER);

    private static final RecordType SEQUENCE_RANGE =
            defineRecord(/* firstRefused */ INTEGER, /* first */ INTEGER, /* last */ INTEGER);

    private static final RecordType MOVE_PLAN = defineRecord(
            /* moveId */ INTEGER, /* shardId */
            INTEGER, /* generation */
            INTEGER, /* source */
            GROUP_ROUTE, /* target */
            GROUP_ROUTE, /* maxFreezeNanos */
            INTEGER, /* copyBytesPerSecond */
            INTEGER, /* catchUpBytesPerSecond */
            INTEGER);

    private static final RecordType MOVE_PROGRESS_IN_GROUP = defineRecord(
            /* plan */ MOVE_PLAN, /* phase */
            MOVE_PHASE, /* copiedBytes */
            dropValue(INTEGER), /* totalBytes */
            dropValue(INTEGER), /* backlogBytes */
            dropValue(INTEGER), /* writeBytesPerSecond */
            dropValue(INTEGER), /* drainBytesPerSecond */
            dropValue(INTEGER), /* throttleBytesPerSecond */
            dropValue(INTEGER), /* freezeNanos */
            dropValue(defineList(INTEGER)), /* reason */
            BYTES);

    private static final RecordType MOVE_PROGRESS_IN_METADATA = defineRecord(
            /* plan */ MOVE_PLAN, /* phase */
            MOVE_PHASE, /* copiedBytes */
            INTEGER, /* totalBytes */
            INTEGER, /* backlogBytes */
            dropValue(INTEGER), /* writeBytesPerSecond */
            dropValue(INTEGER), /* drainBytesPerSecond */
            dropValue(INTEGER), /* throttleBytesPerSecond */
            dropValue(INTEGER), /* freezeNanos */
            defineList(INTEGER), /* reason */
            BYTES);

    private static final RecordType SHARD = defineRecord(
            /* route */ SHARD_ROUTE, /* owner */
            defineNullable(GROUP_ROUTE), /* phase */
            SHARD_PHASE, /* highestMoveId */
            INTEGER, /* storeMoveId */
            INTEGER, /* sequence */
            INTEGER, /* lostRanges */
            defineList(SEQUENCE_RANGE), /* plan */
            defineNullable(MOVE_PLAN), /* pinIndex */
            INTEGER, /* finalWrites */
            defineList(BYTES), /* lastMove */
            defineNullable(MOVE_PROGRESS_IN_GROUP));

    private static final RecordType RECOVERED_SHARD = defineRecord(
            /* shardId */ INTEGER, /* generation */ INTEGER, /* storeMoveId */ INTEGER, /* lostRange */ SEQUENCE_RANGE);

    private static final RecordType DROPPED_SHARD =
            defineRecord(/* route */ SHARD_ROUTE, /* owner */ defineNullable(GROUP_ROUTE));

    static final Map<String, RecordType> STATE_FILES = Map.of(
            "member",
            defineRecord(
                    /* nodeId */ BYTES, /* clusterId */
                    INTEGER, /* groupId */
                    INTEGER, /* term */
                    INTEGER, /* fenceAttemptId */
                    INTEGER, /* membership */
                    defineNullable(MEMBERSHIP), /* isBlank */
                    BOOLEAN),
            "group",
            defineRecord(
                    /* index */ INTEGER, /* termStarts */
                    defineList(TERM_START), /* replayIndex */
                    INTEGER, /* recoveryTerm */
                    INTEGER, /* shards */
                    defineList(SHARD)));

    static final List<Variant> CONTROL_ENTRIES = List.of(
            new Variant("TermBegin", 1, defineRecord(/* createdShardIds */ defineList(INTEGER))),
            new Variant("NoOperation", 2, defineRecord()),
            new Variant(
                    "RecoveryBegin",
                    3,
                    defineRecord(
                            /* keptShards */ defineList(RECOVERED_SHARD), /* droppedShards */
                            defineList(DROPPED_SHARD))),
            new Variant("MoveOutBegin", 4, defineRecord(/* plan */ MOVE_PLAN)),
            new Variant(
                    "Handoff",
                    5,
                    defineRecord(
                            /* progress */ MOVE_PROGRESS_IN_GROUP.keepFirstComponent(), /* sequence */
                            INTEGER, /* finalWrites */
                            defineList(BYTES), /* target */
                            GROUP_ROUTE)),
            new Variant("MoveOutEnd", 6, defineRecord(/* progress */ MOVE_PROGRESS_IN_GROUP.keepFirstComponent())),
            new Variant(
                    "MoveOutAbort",
                    7,
                    defineRecord(
                            /* shardId */ INTEGER, /* moveId */
                            INTEGER, /* progress */
                            defineNullable(MOVE_PROGRESS_IN_GROUP))),
            new Variant(
                    "MoveInPrepare",
                    8,
                    defineRecord(/* plan */ MOVE_PLAN, /* lostRanges */ defineList(SEQUENCE_RANGE))),
            new Variant(
                    "MoveInBegin",
                    9,
                    defineRecord(/* shardId */ INTEGER, /* moveId */ INTEGER, /* sequence */ INTEGER)),
            new Variant("Activate", 10, defineRecord(/* shardId */ INTEGER, /* moveId */ INTEGER)),
            new Variant("MoveInAbort", 11, defineRecord(/* shardId */ INTEGER, /* moveId */ INTEGER)));

    static final List<Variant> METADATA_ENTRIES = List.of(
            new Variant(
                    "ClusterRecord",
                    1,
                    defineRecord(
                            /* clusterId */ INTEGER, /* hasPlacedShards */
                            BOOLEAN, /* initialGroupIds */
                            defineList(INTEGER), /* removedGroupIds */
                            defineList(INTEGER), /* isBalancerEnabled */
                            BOOLEAN)),
            new Variant(
                    "GroupRecord",
                    2,
                    defineRecord(
                            /* groupId */ INTEGER, /* membership */
                            MEMBERSHIP, /* allocatedTerm */
                            INTEGER, /* route */
                            defineNullable(GROUP_ROUTE), /* isCreated */
                            BOOLEAN, /* isDraining */
                            BOOLEAN, /* isRecovering */
                            BOOLEAN, /* lastRequestId */
                            INTEGER)),
            new Variant("ShardRecord", 3, defineRecord(/* route */ SHARD_ROUTE)),
            new Variant(
                    "MoveRecord",
                    4,
                    defineRecord(
                            /* progress */ MOVE_PROGRESS_IN_METADATA, /* requestId */
                            INTEGER, /* initiator */
                            INITIATOR, /* startedAtMillis */
                            INTEGER, /* durationMillis */
                            INTEGER, /* abortReason */
                            BYTES)));

    private Format1Schema() {}
}
