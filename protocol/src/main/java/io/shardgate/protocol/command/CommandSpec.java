package io.shardgate.protocol.command;

import io.shardgate.protocol.command.CommandType.Category;
import io.shardgate.protocol.command.CommandType.Layout;

/**
 * Everything that routers, clients and storage nodes know about a command without executing it. {@link CommandType} has one for
 * each command.
 *
 * @param arity the argument count, name included, as in Redis's {@code COMMAND}: {@code -n} means at least n
 * @param traitMask the bits of the ordinals of its {@link Trait}s
 */
record CommandSpec(int arity, Category category, Layout layout, int traitMask) {
    /** A property on which admission or batching depends. */
    enum Trait {
        /** A repetition changes the data again, so a client must send a request ID. */
        INCREMENT,
        /** It can only remove data, so a group that is short of space accepts it. */
        DELETION,
        /** It is a write whose reply may have stored values. */
        RETURNS_VALUES,
        /** It acts on the record of a request ID, and cannot be part of a transaction or a batch. */
        REQUEST_RECORD
    }

    static CommandSpec createSpec(int arity, Category category, Layout layout, Trait... traits) {
        int traitMask = 0;
        for (Trait trait : traits) {
            traitMask |= 1 << trait.ordinal();
        }
        return new CommandSpec(arity, category, layout, traitMask);
    }

    boolean hasTrait(Trait trait) {
        return (traitMask & (1 << trait.ordinal())) != 0;
    }
}
