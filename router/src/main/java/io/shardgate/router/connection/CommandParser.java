package io.shardgate.router.connection;

import io.shardgate.protocol.InvalidTokenException;
import io.shardgate.protocol.command.CallScanArguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.DataCommand;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Parses the data command of a request, or returns what another thread has parsed for that request. */
public final class CommandParser {
    static final CommandParser INLINE = new CommandParser(null);

    private final @Nullable DataCommand parsedCommand;

    private CommandParser(@Nullable DataCommand parsedCommand) {
        this.parsedCommand = parsedCommand;
    }

    /** Callable from any thread. An invalid request is parsed again later, so that its errors keep their precedence. */
    static CommandParser parseInAdvance(byte[][] arguments, long clusterId, int callCommandIndex) {
        RouterCommand wrapper = RouterCommand.findCommand(arguments[0]);
        try {
            if (wrapper == RouterCommand.CALL) {
                return new CommandParser(INLINE.parseCall(arguments, callCommandIndex));
            }
            int commandIndex = wrapper == RouterCommand.SESSION
                    ? SessionOptions.parseOptions(arguments, clusterId).commandIndex()
                    : 0;
            return new CommandParser(INLINE.parseCommand(arguments, commandIndex));
        } catch (CommandException | InvalidTokenException _) {
            return INLINE;
        }
    }

    /** Returns the command inside the {@code CALL} request {@code arguments}. */
    DataCommand parseCall(byte[][] arguments, int commandIndex) {
        if (parsedCommand != null) {
            return parsedCommand;
        }
        byte[][] commandArguments = Arrays.copyOfRange(arguments, commandIndex, arguments.length);
        CallScanArguments.convertCursors(commandArguments);
        return CommandTable.parseCommand(commandArguments);
    }

    /** Returns the command whose name is at {@code commandIndex}. */
    DataCommand parseCommand(byte[][] arguments, int commandIndex) {
        if (parsedCommand != null) {
            return parsedCommand;
        }
        return CommandTable.parseCommand(
                commandIndex == 0 ? arguments : Arrays.copyOfRange(arguments, commandIndex, arguments.length));
    }
}
