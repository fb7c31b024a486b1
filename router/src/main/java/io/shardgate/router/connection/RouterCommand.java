package io.shardgate.router.connection;

import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The commands that a router interprets itself. The most frequent ones come first. */
enum RouterCommand {
    CALL(-2),
    SESSION(-3),
    MULTI(1),
    EXEC(1),
    DISCARD(1),
    WATCH(-2),
    UNWATCH(1),
    TOKENMERGE(-2),
    PING(-1),
    ECHO(2),
    TIME(1),
    HELLO(-1),
    AUTH(-2),
    QUIT(-1),
    RESET(1),
    SELECT(2),
    READONLY(1),
    CLIENT(-2),
    COMMAND(-1),
    INFO(-1),
    CONFIG(-2),
    ACL(-2),
    SLOWLOG(-2),
    HOTTAGS(-1),
    MULTIPLEX(-1),
    FAULT(3);

    private static final RouterCommand[] VALUES = values();

    private final int arity;

    RouterCommand(int arity) {
        this.arity = arity;
    }

    static @Nullable RouterCommand findCommand(byte[] name) {
        for (RouterCommand command : VALUES) {
            if (Arguments.isKeyword(name, command.name())) {
                return command;
            }
        }
        return null;
    }

    /** Returns the argument count, name included; {@code -n} means at least n. */
    int getArity() {
        return arity;
    }

    String getLowerCaseName() {
        return name().toLowerCase(Locale.ROOT);
    }

    void checkArity(byte[][] arguments) {
        if (arity > 0 ? arguments.length != arity : arguments.length < -arity) {
            throw new CommandException(Arguments.formatArityError(getLowerCaseName()));
        }
    }
}
