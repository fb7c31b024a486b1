package io.shardgate.router.memory;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** An account whose grants and evictions arrive when the test runs its tasks. */
public final class ManualOwner implements CreditAccount.Owner {
    public final CreditAccount account;
    boolean isEvicted;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    public ManualOwner(CreditPool pool) {
        account = new CreditAccount(pool, this);
    }

    /** Returns an account that holds all of {@code pool} and its overdraft. */
    public static CreditAccount exhaustPool(CreditPool pool) {
        CreditAccount account = new ManualOwner(pool).account;
        account.addBytes(pool.getMaxBytes() - pool.getGrantedBytes());
        account.settleCredit();
        account.reserveBytes(1 << 20, Priority.REQUIRED);
        return account;
    }

    public void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Override
    public void executeTask(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void handleEviction() {
        isEvicted = true;
        account.closeAccount();
    }
}
