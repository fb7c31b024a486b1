package io.shardgate.commands.idempotency;

import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.commands.keyspace.SipHash;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.DataCommand;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a request ID, or refuses it. At most one execution needs no clock: an ID executes only if it has no record
 * and is not below the watermark, and only records below the watermark are freed. The replicated watermark alone expires an
 * ID. Clocks only advance it, and bound IDs from the future.
 */
public final class RequestAdmission {
    /** A new UUIDv7 may be this far ahead of the present. */
    public static final long MAX_AHEAD_MILLIS = 3_600_000;

    /** Request records are freed in this many range deletions per retention period. */
    private static final int BATCHES_PER_RETENTION = 10;

    private static final String UUID_VERSION_ERROR = "ERR the request ID is a UUID of a version other than 7, which"
            + " cannot expire; use a UUIDv7, or the prefix " + RequestIds.PERMANENT_PREFIX + " to store it permanently";

    /**
     * The record of an admitted request ID.
     *
     * @param storedRecord the record, if the ID has been used
     * @param aliasKey a second key for a new record: the expiring one of a UUIDv7 with the permanent prefix, or the
     *     bare form of another ID with several prefixes
     * @param annotationKey tells the ID in the log, if {@code recordKey} does not
     */
    public record Lookup(
            byte[] hashTag,
            byte[] recordKey,
            @Nullable RequestRecord storedRecord,
            byte @Nullable [] aliasKey,
            byte @Nullable [] annotationKey) {
        private static final byte[] NO_VALUE = {};

        public void saveRecord(RowBuffer rows, RequestRecord record) {
            rows.putUncachedRow(recordKey, record.encodeRow(recordKey, hashTag));
            if (aliasKey != null) {
                rows.putUncachedRow(aliasKey, record.encodeRow(aliasKey, hashTag));
            }
            if (annotationKey != null) {
                rows.putUncachedRow(annotationKey, NO_VALUE);
            }
        }
    }

    private final long retentionMillis;
    private final long batchMillis;

    public RequestAdmission(long retentionMillis) {
        this.retentionMillis = retentionMillis;
        batchMillis = Math.ceilDiv(retentionMillis, BATCHES_PER_RETENTION);
    }

    /** Throws CommandException if the ID is refused. Either outcome may change {@code rows}. */
    public Lookup admitRequestId(RowBuffer rows, byte[] requestId, DataCommand command, TimeBounds time) {
        Arguments.checkRequestId(requestId);
        byte[] hashTag = Slots.getHashTag(Objects.requireNonNull(command.findFirstKey()));
        RequestRecord reordered = findReorderedRecord(rows, requestId, command, hashTag);
        if (reordered != null) {
            return new Lookup(hashTag, Lookup.NO_VALUE, reordered, null, null);
        }
        boolean isCancellation = command.type() == CommandType.CANCELREQUEST;
        Uuid uuid = Uuid.parseText(requestId);
        if (uuid != null && uuid.hasTime()) {
            return admitExpiringId(rows, uuid, hashTag, time, isCancellation);
        }
        // Format 1 stored a prefix as part of the ID, and any bare UUID, so the lookup precedes both rules.
        Lookup lookup = findPermanentRecord(rows, hashTag, requestId);
        if (lookup.storedRecord() != null) {
            return lookup;
        }
        if (uuid != null && uuid.getVersion() != 7) {
            throw new CommandException(UUID_VERSION_ERROR);
        }
        return RequestIds.getPrefixLength(requestId) == 0
                ? lookup
                : admitPrefixedId(rows, removePrefix(requestId), hashTag, time, isCancellation);
    }

    /**
     * A retry may reorder the keys of {@code DEL}, and so change the first key. This returns the record of the same command under another of their hash tags.
     * An erased or cancelled record has lost its digest, so it counts for every command whose ID has no record under {@code hashTag}.
     */
    private static @Nullable RequestRecord findReorderedRecord(
            RowBuffer rows, byte[] requestId, DataCommand command, byte[] hashTag) {
        DataCommand first = findFirstKeyedStep(command);
        if (first.type() != CommandType.DEL || first.getKeys().size() == 1) {
            return null;
        }
        Set<ByteBuffer> visitedTags = new HashSet<>(List.of(ByteBuffer.wrap(hashTag)));
        OptionalLong digest = OptionalLong.empty();
        RequestRecord refusal = null;
        for (byte[] key : first.getKeys()) {
            byte[] otherTag = Slots.getHashTag(key);
            RequestRecord record =
                    visitedTags.add(ByteBuffer.wrap(otherTag)) ? findStoredRecord(rows, otherTag, requestId) : null;
            if (record == null) {
                continue;
            } else if (!record.hasResult()) {
                refusal = record;
                continue;
            } else if (digest.isEmpty()) {
                digest = OptionalLong.of(RequestDigests.computeDigest(
                        command.type() == CommandType.TXNDECIDE
                                ? CommitCommands.parseTransaction(command.arguments())
                                : command));
            }
            if (record.hasDigest(digest.getAsLong())) {
                return record;
            }
        }
        return refusal != null && findStoredRecord(rows, hashTag, requestId) == null ? refusal : null;
    }

    private static DataCommand findFirstKeyedStep(DataCommand command) {
        for (DataCommand step : command.steps()) {
            if (step.findFirstKey() != null) {
                return findFirstKeyedStep(step);
            }
        }
        return command;
    }

    /** Returns the record that {@link #admitRequestId} would find, without a clock and without a change. */
    public static @Nullable RequestRecord findStoredRecord(RowBuffer rows, byte[] hashTag, byte[] requestId) {
        Uuid uuid = Uuid.parseText(requestId);
        if (uuid != null && uuid.hasTime()) {
            return uuid.getTimeMillis() < RetentionState.loadState(rows).watermarkMillis()
                    ? null
                    : findExpiringRecord(rows, hashTag, uuid).storedRecord();
        }
        RequestRecord record = findPermanentRecord(rows, hashTag, requestId).storedRecord();
        if (record != null || RequestIds.getPrefixLength(requestId) == 0) {
            return record;
        }
        byte[] bareId = removePrefix(requestId);
        Uuid bareUuid = Uuid.parseText(bareId);
        if (bareUuid != null && bareUuid.hasTime()) {
            record = findPermanentRecord(rows, hashTag, bareUuid.encodeText()).storedRecord();
        }
        return record != null ? record : findStoredRecord(rows, hashTag, bareId);
    }

    /** Returns whether the attempt of a transaction has an abort record, or may have had one. */
    public static boolean isAttemptAborted(RowBuffer rows, byte[] hashTag, byte[] attemptId) {
        Uuid uuid = parseAttemptId(attemptId);
        return uuid.getTimeMillis() < RetentionState.loadState(rows).watermarkMillis()
                || rows.findRecord(createAbortKey(hashTag, uuid)) != null;
    }

    /** Makes {@link #isAttemptAborted} true forever, whatever the time in {@code attemptId}. */
    public void abortAttempt(RowBuffer rows, byte[] hashTag, byte[] attemptId, TimeBounds time) {
        if (!isAttemptAborted(rows, hashTag, attemptId)) {
            Uuid uuid = parseAttemptId(attemptId);
            byte[] key = createAbortKey(hashTag, uuid);
            addBatch(rows, RetentionState.loadState(rows), uuid.getTimeMillis(), time);
            rows.putUncachedRow(
                    key,
                    RequestRecord.createCancellation(0, rows.getSequence() + 1).encodeRow(key, hashTag));
        }
    }

    private static byte[] createAbortKey(byte[] hashTag, Uuid attemptId) {
        return RequestKeys.createExpiringKey(attemptId, hashTag, SipHash.computeHash(hashTag));
    }

    private static Uuid parseAttemptId(byte[] attemptId) {
        Uuid uuid = Uuid.parseText(attemptId);
        if (uuid == null) {
            throw new CommandException("ERR attemptId=" + Arguments.quoteArgument(attemptId) + " is not a UUID");
        }
        return uuid;
    }

    /** Frees the records that are older than the retention at {@code confirmedTimeMillis}. */
    public void discardExpiredRecords(RowBuffer rows, long confirmedTimeMillis) {
        RetentionState.loadState(rows).discardBatches(rows, confirmedTimeMillis - retentionMillis);
    }

    private Lookup admitExpiringId(RowBuffer rows, Uuid uuid, byte[] hashTag, TimeBounds time, boolean isCancellation) {
        RetentionState retention = RetentionState.loadState(rows);
        long idMillis = uuid.getTimeMillis();
        // Without this, the watermark of a shard that has no records to free would never advance.
        if (idMillis >= retention.watermarkMillis()
                && computeBatchEndMillis(idMillis) <= computeCutoffMillis(retention, time)) {
            retention = retention.advanceWatermark(rows, computeBatchEndMillis(idMillis));
        }
        if (idMillis < retention.watermarkMillis()) {
            throw createTimeRefusal(formatExpiredError(idMillis, retention), retention, time);
        }
        Lookup lookup = findExpiringRecord(rows, hashTag, uuid);
        if (lookup.storedRecord() == null) {
            admitIdTime(rows, retention, idMillis, time, isCancellation);
        }
        return lookup;
    }

    /** {@code requestId} excludes the first prefix. */
    private Lookup admitPrefixedId(
            RowBuffer rows, byte[] requestId, byte[] hashTag, TimeBounds time, boolean isCancellation) {
        Arguments.checkRequestId(requestId);
        if (RequestIds.getPrefixLength(requestId) > 0) {
            return admitIdWithFurtherPrefix(rows, requestId, hashTag, time, isCancellation);
        }
        Uuid uuid = Uuid.parseText(requestId);
        if (uuid == null || !uuid.hasTime()) {
            return findPermanentRecord(rows, hashTag, requestId);
        }
        // A UUIDv7 is one ID with and without the prefix, and in either letter case.
        Lookup permanent = findPermanentRecord(rows, hashTag, uuid.encodeText());
        if (permanent.storedRecord() != null) {
            return permanent;
        }
        RetentionState retention = RetentionState.loadState(rows);
        if (uuid.getTimeMillis() < retention.watermarkMillis()) {
            throw createTimeRefusal(
                    formatExpiredError(uuid.getTimeMillis(), retention)
                            + ", because it may have been executed without the prefix",
                    retention,
                    time);
        }
        Lookup expiring = findExpiringRecord(rows, hashTag, uuid);
        if (expiring.storedRecord() != null) {
            // Formats 2 and 3 store the refusal of an expired ID as its record.
            String errorText =
                    RequestIds.findTimeRefusal(expiring.storedRecord().reply());
            if (errorText != null) {
                throw createTimeRefusal(errorText, retention, time);
            }
            return expiring;
        }
        admitIdTime(rows, retention, uuid.getTimeMillis(), time, isCancellation);
        return new Lookup(hashTag, permanent.recordKey(), null, expiring.recordKey(), null);
    }

    /** An earlier release removes only the first prefix, so its key is read, and is written too for a rollback. */
    private Lookup admitIdWithFurtherPrefix(
            RowBuffer rows, byte[] requestId, byte[] hashTag, TimeBounds time, boolean isCancellation) {
        Lookup prefixed = findPermanentRecord(rows, hashTag, requestId);
        if (prefixed.storedRecord() != null) {
            return prefixed;
        }
        Lookup bare = admitPrefixedId(rows, removePrefix(requestId), hashTag, time, isCancellation);
        return bare.storedRecord() != null
                ? bare
                : new Lookup(
                        hashTag,
                        prefixed.recordKey(),
                        null,
                        Objects.requireNonNullElse(bare.aliasKey(), bare.recordKey()),
                        null);
    }

    private static byte[] removePrefix(byte[] requestId) {
        return Arrays.copyOfRange(requestId, RequestIds.getPrefixLength(requestId), requestId.length);
    }

    /** An ID from the future can be cancelled. Its record gets no batch, which would delay purges, and is freed with a later one. */
    private void admitIdTime(
            RowBuffer rows, RetentionState retention, long idMillis, TimeBounds time, boolean isCancellation) {
        // A shard whose watermark is in the future must still accept some IDs.
        long latestMillis = Math.max(time.latestMillis(), retention.watermarkMillis());
        if (!time.isCertain()) {
            // The clocks may have started behind a time that the shard has already seen.
            latestMillis = Math.max(latestMillis, retention.knownCutoffMillis() + retentionMillis);
        }
        if (idMillis <= latestMillis + MAX_AHEAD_MILLIS) {
            addBatch(rows, retention, idMillis, time);
        } else if (!isCancellation) {
            throw createTimeRefusal(
                    RequestIds.FUTURE_ERROR_PREFIX + ": its time " + idMillis + " is after the limit "
                            + (latestMillis + MAX_AHEAD_MILLIS) + " (Unix milliseconds); not executed",
                    retention,
                    time);
        }
    }

    private void addBatch(RowBuffer rows, RetentionState retention, long idMillis, TimeBounds time) {
        long knownCutoffMillis = time.isCertain() || retention.knownCutoffMillis() == 0
                ? time.timeMillis() - retentionMillis
                : retention.knownCutoffMillis();
        retention.addBatch(rows, computeBatchEndMillis(idMillis), knownCutoffMillis);
    }

    private long computeBatchEndMillis(long idMillis) {
        return (idMillis / batchMillis + 1) * batchMillis;
    }

    /** Returns how far the watermark may advance. A start with clocks that are ahead looks like a long downtime. */
    private long computeCutoffMillis(RetentionState retention, TimeBounds time) {
        long cutoffMillis = time.earliestMillis() - retentionMillis;
        return time.isCertain() || retention.knownCutoffMillis() == 0
                ? cutoffMillis
                : Math.min(cutoffMillis, retention.knownCutoffMillis());
    }

    private static Lookup findPermanentRecord(RowBuffer rows, byte[] hashTag, byte[] requestId) {
        return findRecord(rows, hashTag, RequestKeys.createPermanentKey(hashTag, requestId), null);
    }

    private static Lookup findExpiringRecord(RowBuffer rows, byte[] hashTag, Uuid uuid) {
        long tagHash = SipHash.computeHash(hashTag);
        byte[] format1Key = RequestKeys.createFormat1Key(uuid, tagHash);
        return rows.findRecord(format1Key) != null
                ? findRecord(rows, hashTag, format1Key, null)
                : findRecord(
                        rows,
                        hashTag,
                        RequestKeys.createExpiringKey(uuid, hashTag, tagHash),
                        RequestKeys.createAnnotationKey(uuid));
    }

    private static Lookup findRecord(RowBuffer rows, byte[] hashTag, byte[] key, byte @Nullable [] annotationKey) {
        byte[] row = rows.copyRow(key);
        return new Lookup(
                hashTag,
                key,
                row == null ? null : ErasedReplies.hideErasedReply(rows, hashTag, RequestRecord.decodeRow(key, row)),
                null,
                annotationKey);
    }

    private static String formatExpiredError(long idMillis, RetentionState retention) {
        return RequestIds.EXPIRED_ERROR_PREFIX + "the request ID's time " + idMillis
                + " is before the retention watermark " + retention.watermarkMillis()
                + " (Unix milliseconds); not executed now";
    }

    private static CommandException createTimeRefusal(String errorText, RetentionState retention, TimeBounds time) {
        return new CommandException(
                errorText + RequestIds.formatSuggestedTime(Math.max(time.timeMillis(), retention.watermarkMillis())));
    }
}
