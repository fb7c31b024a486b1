package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import org.jspecify.annotations.Nullable;

/**
 * The {@code sequence} argument of a {@code CALL}. After {@code MULTIPLEX ENTRIES}, it is {@code <sequence>[,<shard>=<sequence> ...]}.
 *
 * @param sequence the session's entry for the first key, or the default entry of its summary
 * @param participantEntries its entries for the other slots of a transaction
 */
record CallEntries(long sequence, @Nullable SessionToken participantEntries) {
    /** One for each slot, and the summary. */
    private static final int MAX_ENTRY_COUNT = Limits.MAX_TXN_SLOTS + 1;

    /** Each entry has two integers of up to 20 characters, and two separators. */
    private static final int MAX_TEXT_LENGTH = MAX_ENTRY_COUNT * 42;

    static CallEntries parseEntries(byte[] text, boolean supportsEntries, long clusterId) {
        if (!supportsEntries || text.length > MAX_TEXT_LENGTH || !hasSeparator(text)) {
            return new CallEntries(Arguments.parseInteger(text), null);
        }
        String[] fields = new String(text, US_ASCII).split(",", -1);
        if (fields.length > MAX_ENTRY_COUNT) {
            throw new CommandException(
                    "ERR sequence has " + fields.length + " entries, expected at most " + MAX_ENTRY_COUNT);
        }
        SessionToken entries = SessionToken.createEmpty(clusterId);
        for (int index = 1; index < fields.length; index++) {
            String[] pair = fields[index].split("=", -1);
            long shardId = pair.length == 2 ? parseInteger(pair[0]) : ShardIds.NO_SHARD;
            if (shardId < 0 || shardId >= ShardIds.ID_LIMIT || parseInteger(pair[1]) < NO_SEQUENCE) {
                throw new CommandException("ERR entry " + index + " of sequence must be <shard>=<sequence>");
            }
            entries = shardId == SessionSummaries.ENTRY_ID
                    ? entries.withSummary(parseInteger(pair[1]))
                    : entries.raiseEntry((int) shardId, parseInteger(pair[1]));
        }
        long sequence = parseInteger(fields[0]);
        return new CallEntries(
                sequence == NO_SEQUENCE ? SessionSummaries.getDefaultEntry(entries.getSummary()) : sequence, entries);
    }

    private static long parseInteger(String text) {
        return Arguments.parseInteger(text.getBytes(US_ASCII));
    }

    private static boolean hasSeparator(byte[] text) {
        for (byte character : text) {
            if (character == ',') {
                return true;
            }
        }
        return false;
    }
}
