package io.shardgate.router.dispatch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardgate.protocol.ErrorCode;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Invariant: a router sends only commands that it has parsed, so only a node of an earlier release fails to parse one. A later one refuses the same writes until the format level is raised. Neither has changed anything. */
public final class UpgradeErrors {
    static final byte[] ERROR = RespWriter.encodeError(
            ErrorCode.UPGRADE_UNFINISHED.getPrefix()
                    + ": a storage node of an earlier release does not know this command or option, or 'shardgate cluster upgrade' has not run");

    private static final Pattern PARSE_ERROR = Pattern.compile(
            "-ERR (unknown command |TXN step \\d+: (syntax error|'\\w+' is not a data command or a guard))");
    private static final String SYNTAX_ERROR = "-ERR syntax error";

    private UpgradeErrors() {}

    /** Returns the error that names the upgrade if {@code reply} is a parse error of {@code command}, and otherwise {@code reply}. */
    public static byte[] convertReply(DataCommand command, byte[] reply) {
        return isParseError(command, reply) ? ERROR : reply;
    }

    public static boolean isUpgradeError(byte[] convertedReply) {
        return Arrays.equals(convertedReply, ERROR);
    }

    static boolean isParseError(DataCommand command, byte[] reply) {
        if (reply[0] != '-') {
            return false;
        }
        String text = new String(reply, ISO_8859_1);
        return PARSE_ERROR.matcher(text).lookingAt()
                || ErrorCode.findCode(reply) == ErrorCode.UPGRADE_UNFINISHED
                || (command.type() == CommandType.SET && text.startsWith(SYNTAX_ERROR));
    }
}
