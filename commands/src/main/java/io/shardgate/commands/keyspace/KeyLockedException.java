package io.shardgate.commands.keyspace;

/** Cancels a command that has met the lock of a transaction. */
public final class KeyLockedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient KeyLock lock;

    KeyLockedException(KeyLock lock) {
        super("a transaction has locked the key", null, false, false);
        this.lock = lock;
    }

    public KeyLock getLock() {
        return lock;
    }
}
