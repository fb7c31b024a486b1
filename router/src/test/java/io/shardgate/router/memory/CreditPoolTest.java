package io.shardgate.router.memory;

import static io.shardgate.router.memory.Priority.CALL;
import static io.shardgate.router.memory.Priority.PIPELINED;
import static io.shardgate.router.memory.Priority.REQUIRED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CreditPoolTest {
    private static final long MEBIBYTE = 1 << 20;

    private final CreditPool pool = new CreditPool(16 * MEBIBYTE);

    @Test
    void completesInterleavedRequestsThatExceedThePoolInBoundedMemory() {
        Random random = new Random(1);
        long requestBytes = 20 * MEBIBYTE;
        List<ManualOwner> unfinished = new ArrayList<>(
                Stream.generate(() -> new ManualOwner(pool)).limit(50).toList());
        for (int step = 0; step < 1_000_000 && !unfinished.isEmpty(); step++) {
            ManualOwner owner = unfinished.get(random.nextInt(unfinished.size()));
            owner.runTasks();
            if (owner.account.getCommandBytes() == requestBytes) {
                owner.account.addBytes(-requestBytes);
                unfinished.remove(owner);
            } else {
                owner.account.reserveBytes(MEBIBYTE, REQUIRED);
            }
            owner.account.settleCredit();
            assertThat(pool.getGrantedBytes()).isLessThanOrEqualTo(pool.getMaxBytes() + requestBytes);
        }

        assertThat(unfinished).isEmpty();
        assertThat(pool.getGrantedBytes()).isZero();
    }

    /** Some commands are calls, and some may use the reserve. Each needs its credit in steps, and ends once it has all. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void completesOrderedCommandsBesideCallsAndBorrowersWithinTheHeap(int seed) {
        Random random = new Random(seed);
        CreditPool smallPool = new CreditPool(192 * MEBIBYTE, 96 * MEBIBYTE, 96 * MEBIBYTE);
        assertThat(smallPool.reserveGroupBytes(0, 12 * MEBIBYTE, 3)).isTrue();
        record Command(ManualOwner owner, Priority priority, long stepBytes) {}
        List<Command> unfinished = new ArrayList<>();
        for (int step = 0; step < 1_000_000 && (step < 20_000 || !unfinished.isEmpty()); step++) {
            if (step < 20_000 && unfinished.size() < 40) {
                Priority priority = List.of(CALL, REQUIRED, Priority.RESERVE).get(random.nextInt(3));
                long stepBytes = random.nextInt(10) == 0 ? 45 * MEBIBYTE : random.nextLong(1, 2 * MEBIBYTE);
                unfinished.add(new Command(new ManualOwner(smallPool), priority, stepBytes));
            }
            Command command = unfinished.get(random.nextInt(unfinished.size()));
            CreditAccount account = command.owner.account;
            command.owner.runTasks();
            boolean isFinished = account.getCommandBytes() == 4 * command.stepBytes;
            if (!isFinished
                    && (command.priority != Priority.RESERVE || account.ensureGroupCredit(command.stepBytes, 1))) {
                isFinished = !account.reserveBytes(command.stepBytes, command.priority) && command.priority == CALL;
            }
            account.settleCredit();
            if (isFinished) {
                account.closeAccount();
                unfinished.remove(command);
            }
            assertThat(smallPool.getGrantedBytes()).isLessThanOrEqualTo((96 + 184) * MEBIBYTE);
        }

        assertThat(unfinished).isEmpty();
        assertThat(smallPool.getGrantedBytes()).isZero();
    }

    @Test
    void evictedConnectionDoesNotKeepTheOverdraftForItsLastUnit() {
        assertThat(new ManualOwner(pool).account.reserveBytes(14 * MEBIBYTE, Priority.ARRIVING))
                .isTrue();
        CreditAccount paused = new ManualOwner(pool).account;
        assertThat(paused.reserveBytes(MEBIBYTE, REQUIRED)).isTrue();
        ManualOwner waiter = new ManualOwner(pool);
        assertThat(waiter.account.reserveBytes(MEBIBYTE, REQUIRED)).isFalse();

        paused.addBytes(2 * CreditAccount.ALLOWANCE_BYTES - MEBIBYTE);
        paused.endEviction();

        waiter.runTasks();
        assertThat(waiter.account.reserveBytes(MEBIBYTE, REQUIRED)).isTrue();
    }

    @Test
    void onlyReservationsThatCannotWaitExceedTheTarget() {
        CreditAccount account = new ManualOwner(new CreditPool(160 * MEBIBYTE, 16 * MEBIBYTE, 16 * MEBIBYTE)).account;

        assertThat(account.reserveBytes(16 * MEBIBYTE, PIPELINED)).isFalse();
        assertThat(account.reserveBytes(100 * MEBIBYTE, CALL)).isTrue();
    }

    @Test
    void waiterForTheOverdraftDoesNotBlockOrdinaryReservations() {
        createHolder(30);
        assertThat(new ManualOwner(pool).account.reserveBytes(30 * MEBIBYTE, REQUIRED))
                .isFalse();

        assertThat(new ManualOwner(pool).account.reserveBytes(MEBIBYTE, PIPELINED))
                .isTrue();
    }

    @Test
    void largestReplyDoesNotBlockTheOrdinaryRequestsOfItsGroup() {
        assertThat(pool.reserveGroupBytes(0, 64 * MEBIBYTE, 3)).isTrue();

        assertThat(pool.reserveGroupBytes(0, 64 * MEBIBYTE, 3)).isFalse();
        assertThat(pool.reserveGroupBytes(0, MEBIBYTE, 3)).isTrue();
    }

    @Test
    void allowanceNeedsNoPool() {
        ManualOwner.exhaustPool(pool);
        CreditAccount account = new ManualOwner(pool).account;

        assertThat(account.reserveBytes(CreditAccount.ALLOWANCE_BYTES, PIPELINED))
                .isTrue();
        assertThat(account.reserveBytes(1, PIPELINED)).isFalse();
    }

    @Test
    void callsOfOneConnectionLeaveCreditForAnother() {
        createHolder(12);
        CreditAccount busyAccount = new ManualOwner(pool).account;
        for (int callIndex = 0; callIndex < 10_000; callIndex++) {
            busyAccount.reserveBytes(1_000, CALL);
        }

        assertThat(busyAccount.getGrantedBytes()).isEqualTo(3 * MEBIBYTE);
        assertThat(new ManualOwner(pool).account.reserveBytes(MEBIBYTE / 2, CALL))
                .isTrue();
    }

    @Test
    void evictsOnlyTheLargestInactiveHolderAndOnlyForAWaiter() {
        List<ManualOwner> holders = List.of(createHolder(2), createHolder(4), createHolder(6), createHolder(30));
        holders.subList(0, 2).forEach(holder -> holder.account.setInactive(true));
        holders.forEach(ManualOwner::runTasks);
        assertThat(holders).noneMatch(holder -> holder.isEvicted);

        ManualOwner waiter = new ManualOwner(pool);
        assertThat(waiter.account.reserveBytes(MEBIBYTE, REQUIRED)).isFalse();
        holders.forEach(ManualOwner::runTasks);
        holders.forEach(ManualOwner::runTasks);
        waiter.runTasks();

        assertThat(holders).map(holder -> holder.isEvicted).containsExactly(false, true, false, false);
        assertThat(waiter.account.reserveBytes(MEBIBYTE, REQUIRED)).isTrue();
    }

    @Test
    void takesBackAGrantThatArrivesAfterTheClose() {
        CreditAccount holder = ManualOwner.exhaustPool(pool);
        ManualOwner waiter = new ManualOwner(pool);
        assertThat(waiter.account.reserveBytes(30 * MEBIBYTE, REQUIRED)).isFalse();

        holder.closeAccount();
        waiter.account.closeAccount();
        waiter.runTasks();

        assertThat(pool.getGrantedBytes()).isZero();
        createHolder(30);
    }

    @Test
    void useBeyondTheCreditPermitsNoFurtherUse() {
        ManualOwner.exhaustPool(pool);
        CreditAccount account = new ManualOwner(pool).account;

        account.addBytes(CreditAccount.ALLOWANCE_BYTES + 1);
        account.settleCredit();

        assertThat(account.reserveBytes(1, PIPELINED)).isFalse();
    }

    @Test
    void tlsRecordsLeaveTheCreditForRunningTheirCommands() {
        createHolder(30);
        CreditAccount account = new CreditAccount(pool, new CreditAccount.Owner() {
            @Override
            public long measureUnreservedBytes() {
                return pool.getMaxBytes();
            }

            @Override
            public void executeTask(Runnable task) {}
        });
        account.settleCredit();

        assertThat(account.reserveBytes(MEBIBYTE, Priority.READ_AHEAD)).isFalse();
        assertThat(account.reserveBytes(MEBIBYTE, REQUIRED)).isTrue();
        account.closeAccount();
        assertThat(pool.getGrantedBytes()).isEqualTo(30 * MEBIBYTE);
    }

    private ManualOwner createHolder(int mebibytes) {
        ManualOwner owner = new ManualOwner(pool);
        assertThat(owner.account.reserveBytes(mebibytes * MEBIBYTE, REQUIRED)).isTrue();
        return owner;
    }
}
