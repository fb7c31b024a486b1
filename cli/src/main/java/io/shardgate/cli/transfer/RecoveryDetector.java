package io.shardgate.cli.transfer;

import static io.shardgate.cli.transfer.RespSocket.createCommand;

import io.shardgate.cli.text.CliException;
import io.shardgate.cli.transfer.ShardSequences.ShardToken;
import io.shardgate.client.ShardgateException;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.RespReplyParser.ErrorReply;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Detects a forced recovery since its construction, which may have lost acknowledged writes. A shard refuses a
 * {@linkplain FoldedSequences folded} sequence, its own or an ancestor's, after any later forced recovery.
 */
final class RecoveryDetector {
    private final ServerConnection connection;
    private final String consequence;
    private final ShardSequences sequences;
    private final Map<Integer, ShardToken> initialTokens;

    /** {@code consequence} continues the error message "a forced recovery during the". */
    RecoveryDetector(ServerConnection connection, String consequence) throws IOException {
        this.consequence = consequence;
        this.connection = connection;
        sequences = new ShardSequences(connection);
        initialTokens = sequences.readTokens();
    }

    String formatInitialSequences() {
        return ShardSequences.formatSequences(initialTokens);
    }

    /** Returns the {@linkplain ShardSequences sequences} as text. Throws a CliException if a forced recovery precedes that result. */
    String readVerifiedSequences() throws IOException {
        Map<Integer, ShardToken> tokens = sequences.readTokens();
        List<byte[][]> commands = new ArrayList<>();
        tokens.forEach((shardId, shard) -> {
            SessionToken token = SessionToken.createEmpty(shard.token().getClusterId())
                    .raiseEntry(shardId, FoldedSequences.foldSequence(findInitialSequence(shardId)));
            commands.add(createCommand("SESSION", token.encodeText(), "EXISTS", shard.key()));
        });
        for (Object reply : connection.executeCommands(commands)) {
            if (reply instanceof ErrorReply error
                    && ShardgateException.parseErrorCode(error.message()).equals("BADTOKEN")) {
                throw new CliException("a forced recovery during the " + consequence + "; repeat the command");
            }
            List<?> _ = connection.castReply(reply, List.class);
        }
        return ShardSequences.formatSequences(tokens);
    }

    /** Returns 0 for a shard of a pool that was added later. */
    private long findInitialSequence(int shardId) {
        return initialTokens.entrySet().stream()
                .filter(entry -> ShardIds.containsShard(entry.getKey(), shardId))
                .mapToLong(entry -> entry.getValue().token().getSequence(entry.getKey()))
                .findFirst()
                .orElse(0);
    }
}
