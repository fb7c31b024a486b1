package io.shardgate.protocol.command;

import io.shardgate.protocol.command.CommandSpec.Trait;
import java.util.Locale;

/**
 * The table of the commands and transaction steps that a storage node executes, with the {@link CommandSpec} of each. A command
 * is one entry here and one handler in the command engine; {@link CommandTable#checkSyntax} checks its options.
 */
public enum CommandType {
    HSET(-4, Category.WRITE, Layout.KEY_FIELD_VALUE_PAIRS),
    HSETNX(4, Category.WRITE, Layout.KEY_FIELD),
    HMSET(-4, Category.WRITE, Layout.KEY_FIELD_VALUE_PAIRS),
    HGET(3, Category.READ, Layout.KEY_FIELD),
    HMGET(-3, Category.READ, Layout.KEY_FIELDS),
    HGETALL(2, Category.READ, Layout.KEY),
    HDEL(-3, Category.WRITE, Layout.KEY_FIELDS, Trait.DELETION),
    HINCRBY(4, Category.WRITE, Layout.KEY_FIELD, Trait.INCREMENT),
    HEXISTS(3, Category.READ, Layout.KEY_FIELD),
    HLEN(2, Category.READ, Layout.KEY),
    HKEYS(2, Category.READ, Layout.KEY),
    HVALS(2, Category.READ, Layout.KEY),
    HSCAN(-3, Category.READ, Layout.KEY),
    HDELIFEQ(4, Category.WRITE, Layout.KEY_FIELD, Trait.DELETION),
    GET(2, Category.READ, Layout.KEY),
    SET(-3, Category.WRITE, Layout.KEY),
    MGET(-2, Category.READ, Layout.KEYS),
    INCR(2, Category.WRITE, Layout.KEY, Trait.INCREMENT),
    INCRBY(3, Category.WRITE, Layout.KEY, Trait.INCREMENT),
    DECR(2, Category.WRITE, Layout.KEY, Trait.INCREMENT),
    DECRBY(3, Category.WRITE, Layout.KEY, Trait.INCREMENT),
    DEL(-2, Category.WRITE, Layout.KEYS, Trait.DELETION),
    EXISTS(-2, Category.READ, Layout.KEYS),
    TYPE(2, Category.READ, Layout.KEY),
    KEYVERSION(2, Category.READ, Layout.KEY),
    SETNX(3, Category.WRITE, Layout.KEY),
    MSET(-3, Category.WRITE, Layout.KEY_VALUE_PAIRS),
    MSETNX(-3, Category.WRITE, Layout.KEY_VALUE_PAIRS),
    MSETEX(-4, Category.WRITE, Layout.COUNTED_KEY_VALUE_PAIRS),
    GETSET(3, Category.WRITE, Layout.KEY, Trait.RETURNS_VALUES),
    GETDEL(2, Category.WRITE, Layout.KEY, Trait.RETURNS_VALUES, Trait.DELETION),
    DELIFEQ(3, Category.WRITE, Layout.KEY, Trait.DELETION),
    STRLEN(2, Category.READ, Layout.KEY),
    INCRBYFLOAT(3, Category.WRITE, Layout.KEY, Trait.INCREMENT),
    HSTRLEN(3, Category.READ, Layout.KEY_FIELD),
    HGETDEL(-5, Category.WRITE, Layout.KEY_FIELDS, Trait.RETURNS_VALUES, Trait.DELETION),
    HRANDFIELD(-2, Category.READ, Layout.KEY),
    HINCRBYFLOAT(4, Category.WRITE, Layout.KEY_FIELD, Trait.INCREMENT),
    UNLINK(-2, Category.WRITE, Layout.KEYS, Trait.DELETION),
    MEMORY(-2, Category.READ, Layout.SUBCOMMAND_KEY),
    DBSIZE(1, Category.READ, Layout.NO_KEY),
    /** See {@link InternalCommands#createCount}. */
    SHARDCOUNT(3, Category.INTERNAL, Layout.NO_KEY),
    ERASETAG(2, Category.WRITE, Layout.KEY, Trait.DELETION, Trait.REQUEST_RECORD),
    SETEX(4, Category.WRITE, Layout.KEY),
    PSETEX(4, Category.WRITE, Layout.KEY),
    GETEX(-2, Category.WRITE, Layout.KEY, Trait.RETURNS_VALUES),
    EXPIRE(-3, Category.WRITE, Layout.KEY, Trait.DELETION),
    PEXPIRE(-3, Category.WRITE, Layout.KEY, Trait.DELETION),
    EXPIREAT(-3, Category.WRITE, Layout.KEY, Trait.DELETION),
    PEXPIREAT(-3, Category.WRITE, Layout.KEY, Trait.DELETION),
    PERSIST(2, Category.WRITE, Layout.KEY),
    TTL(2, Category.READ, Layout.KEY),
    PTTL(2, Category.READ, Layout.KEY),
    EXPIRETIME(2, Category.READ, Layout.KEY),
    PEXPIRETIME(2, Category.READ, Layout.KEY),
    /** The write with which a primary deletes the expired keys that a read has met. It has no request record. */
    SHARDEXPIRE(-2, Category.INTERNAL, Layout.KEYS, Trait.DELETION),
    GETREPLY(3, Category.READ, Layout.KEY, Trait.REQUEST_RECORD),
    CANCELREQUEST(3, Category.WRITE, Layout.KEY, Trait.REQUEST_RECORD),
    SCAN(-2, Category.READ, Layout.NO_KEY),
    TXN(-3, Category.TRANSACTION, Layout.NO_KEY),
    REQUIRE(-4, Category.GUARD, Layout.KEY_FIELD),
    REQUIREVERSION(3, Category.GUARD, Layout.KEY),
    REQUIRELEN(4, Category.GUARD, Layout.KEY),
    REQUIREVALUE(4, Category.GUARD, Layout.KEY),
    /** See {@link InternalCommands#createExec}. */
    SHARDEXEC(-3, Category.INTERNAL, Layout.NO_KEY),
    /** A step of {@link #SHARDEXEC}: a watched key and the sequence at which it was watched. */
    WATCHED(3, Category.INTERNAL, Layout.KEY),
    /** A step of {@link #SHARDEXEC}: the first key and the request ID of a write in {@link InternalCommands#createBatch}. */
    REQUESTID(3, Category.INTERNAL, Layout.KEY),
    /** See {@link InternalCommands#createWatch}. */
    SHARDWATCH(2, Category.INTERNAL, Layout.KEY),
    /** See {@link InternalCommands#READ_POOLS}. */
    SHARDPOOLS(1, Category.INTERNAL, Layout.NO_KEY),
    /** See {@link InternalCommands#createScan}. */
    SHARDSCAN(-3, Category.INTERNAL, Layout.NO_KEY),
    // See CommitCommands for these six.
    TXNPREPARE(-9, Category.INTERNAL, Layout.NO_KEY),
    TXNDECIDE(-9, Category.INTERNAL, Layout.NO_KEY),
    TXNQUERY(3, Category.INTERNAL, Layout.KEY),
    TXNRESOLVE(-4, Category.INTERNAL, Layout.KEY),
    TXNFORGET(-3, Category.INTERNAL, Layout.KEY),
    TXNVOTES(3, Category.INTERNAL, Layout.KEY);

    /** Who may send a command, and whether it writes. A transaction writes if one of its steps does. */
    public enum Category {
        READ,
        WRITE,
        TRANSACTION,
        /** Valid only as a step of {@code TXN}. */
        GUARD,
        /** Valid only from a router. */
        INTERNAL
    }

    /** The arguments after the name that are keys and field names. Any others are values or options. */
    public enum Layout {
        NO_KEY,
        KEY,
        KEYS,
        KEY_FIELD,
        KEY_FIELDS,
        KEY_FIELD_VALUE_PAIRS,
        KEY_VALUE_PAIRS,
        /** The number of pairs precedes them. */
        COUNTED_KEY_VALUE_PAIRS,
        SUBCOMMAND_KEY;

        public int getFirstKeyIndex() {
            return this == COUNTED_KEY_VALUE_PAIRS || this == SUBCOMMAND_KEY ? 2 : 1;
        }

        public int getKeyStep() {
            return this == KEY_VALUE_PAIRS || this == COUNTED_KEY_VALUE_PAIRS ? 2 : 1;
        }
    }

    @SuppressWarnings("ImmutableEnumChecker")
    private final CommandSpec spec;

    CommandType(int arity, Category category, Layout layout, Trait... traits) {
        spec = CommandSpec.createSpec(arity, category, layout, traits);
    }

    /** Returns the argument count, name included, as in Redis's {@code COMMAND}: {@code -n} means at least n. */
    public int getArity() {
        return spec.arity();
    }

    public Category getCategory() {
        return spec.category();
    }

    public Layout getLayout() {
        return spec.layout();
    }

    /** Returns whether a client may send this type as a command of its own. */
    public boolean isClientCommand() {
        return spec.category() != Category.GUARD && spec.category() != Category.INTERNAL;
    }

    /** Returns whether this command acts on the records of request IDs. It cannot be part of a transaction or a batch. */
    public boolean isRequestIdCommand() {
        return spec.hasTrait(Trait.REQUEST_RECORD);
    }

    /** Returns whether a repetition of this command changes the data again. */
    public boolean isIncrement() {
        return spec.hasTrait(Trait.INCREMENT);
    }

    /** Returns whether this command can only remove data. */
    public boolean isDeletion() {
        return spec.hasTrait(Trait.DELETION);
    }

    /** Returns whether the reply may have stored values, whatever the options are. */
    public boolean mayReturnValues() {
        return spec.category() == Category.READ || spec.hasTrait(Trait.RETURNS_VALUES);
    }

    public String getLowerCaseName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
