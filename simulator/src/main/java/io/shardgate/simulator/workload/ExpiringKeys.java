package io.shardgate.simulator.workload;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;

import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.Scheduler;
import io.shardgate.simulator.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Creates keys with deadlines, and reads and extends them from concurrent sessions. No key is created twice, so a key must never return once it
 * was seen absent. While at most one storage node's clock has been wrong, it must also last until its deadline.
 */
public final class ExpiringKeys implements FeatureLoad {
    private static final int KEY_COUNT = 8;
    private static final int SESSIONS_PER_KEY = 2;
    private static final int MAX_STEPS_PER_SESSION = 10;

    /** Each clock and each age of a reading is rounded to milliseconds. */
    private static final long ROUNDING_NANOS = 3 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final Players players;
    private final Scheduler scheduler;
    private final SeededRandom random;
    private final List<ExpiringKey> keys = new ArrayList<>();
    private int requestCount;
    private boolean isStopped;

    public ExpiringKeys(SimulatedCluster cluster, Players players) {
        this.cluster = cluster;
        this.players = players;
        scheduler = cluster.getContext().scheduler();
        random = cluster.getContext().random();
    }

    @Override
    public void startLoad(long durationNanos) {
        isStopped = false;
        for (int index = 0; index < KEY_COUNT; index++) {
            keys.add(new ExpiringKey(random.chooseElement(players.getAllPlayers())));
            scheduler.scheduleAction(random.nextLong(durationNanos), keys.getLast()::createKey);
        }
    }

    @Override
    public void stopLoad() {
        isStopped = true;
    }

    /** Waits until the sweep has deleted every key. A scan deletes none. Two wrong clocks may have postponed a deadline. */
    @Override
    public void checkFinalState() {
        if (countWrongClocks() > 1) {
            return;
        }
        Set<String> storedKeys = new TreeSet<>();
        keys.forEach(key -> key.scanUntilAbsent(storedKeys));
        cluster.waitUntilResolved(
                () -> storedKeys.stream().findFirst().map(key -> "the sweep has not deleted key=" + key));
    }

    private long countWrongClocks() {
        return cluster.listHostsThatHadWrongClocks().stream()
                .filter(StorageHost.class::isInstance)
                .count();
    }

    private void sendCommand(String command, Consumer<Reply> callback) {
        RouterConnection.sendSingleCommand(
                random.chooseElement(cluster.getRouters()), List.of(command.split(" ", -1)), reply -> {
                    if (reply.isError() && !reply.hasErrorPrefix("BADTOKEN")) {
                        Commands.checkError(reply);
                    }
                    callback.accept(reply);
                });
    }

    private String createRequestOption() {
        return "REQID expiry-" + requestCount++;
    }

    private final class ExpiringKey {
        private final Player player;
        private final String key;
        private long creationNanos;
        private final long lifetimeMillis = random.nextLogUniform(5, 1_500);
        private long minDeadlineNanos;
        private long firstAbsenceNanos = Long.MAX_VALUE;

        ExpiringKey(Player player) {
            this.player = player;
            key = player.hashTag + ":lease" + keys.size();
        }

        void createKey() {
            if (isStopped) {
                return;
            }
            creationNanos = scheduler.getNowNanos();
            minDeadlineNanos = creationNanos + lifetimeMillis * MILLISECOND;
            String command = random.nextBoolean()
                    ? " SET " + key + " value PX " + lifetimeMillis
                    : " TXN 4 HSET " + key + " field value 3 PEXPIRE " + key + " " + lifetimeMillis;
            sendCommand("SESSION NEW " + createRequestOption() + command, reply -> {
                for (int index = 0; index < SESSIONS_PER_KEY && !reply.isError(); index++) {
                    scheduleStep(reply.getElement(0).getText(), false, random.nextInt(MAX_STEPS_PER_SESSION));
                }
            });
        }

        void scanUntilAbsent(Set<String> storedKeys) {
            storedKeys.add(key);
            sendCommand("SCAN 0 COUNT 1000 MATCH " + key, reply -> {
                if (reply.isError() || !reply.getElement(1).getElements().isEmpty()) {
                    scheduler.scheduleAction(300 * MILLISECOND, () -> scanUntilAbsent(storedKeys));
                } else {
                    storedKeys.remove(key);
                }
            });
        }

        /** A read that directly follows the absence is the most likely to find a replica that still has the key. */
        private void scheduleStep(String token, boolean hasSeenAbsence, int remainingCount) {
            if (remainingCount > 0) {
                long delayNanos = hasSeenAbsence ? 0 : random.nextLong(lifetimeMillis * MILLISECOND);
                scheduler.scheduleAction(delayNanos, () -> runStep(token, hasSeenAbsence, remainingCount - 1));
            }
        }

        private void runStep(String token, boolean hasSeenAbsence, int remainingCount) {
            if (isStopped) {
                return;
            }
            Step step = random.chooseElement(List.of(Step.values()));
            long startNanos = scheduler.getNowNanos();
            boolean mustBeAbsent =
                    hasSeenAbsence || ((step.isWrite() || step == Step.FRESH_READ) && firstAbsenceNanos < startNanos);
            String command = (step.isWrite() ? createRequestOption() + " " : "") + step.template.replace("@", key);
            sendCommand("SESSION " + token + " " + command, reply -> {
                boolean mayBeLost = players.getLosses().hasLossSince(player, creationNanos);
                if (reply.hasErrorPrefix("BADTOKEN") && !mayBeLost) {
                    throw new InvariantViolation("KeptTokenIsAccepted", command + " got " + reply);
                } else if (reply.isError()) {
                    scheduleStep(token, hasSeenAbsence, remainingCount);
                    return;
                }
                boolean isAbsent = reply.getElement(1).toString().equals(step.absenceReply);
                cluster.getContext()
                        .coverage()
                        .countEvent("client.expiry." + step + (isAbsent ? ".absent" : ".present"));
                if (isAbsent) {
                    firstAbsenceNanos = Math.min(firstAbsenceNanos, scheduler.getNowNanos());
                } else if (mustBeAbsent) {
                    throw new InvariantViolation("ExpiredKeyNeverReturns", command + " got " + reply);
                } else if (step == Step.EXTENSION) {
                    minDeadlineNanos = Math.max(minDeadlineNanos, startNanos + Step.EXTENSION_MILLIS * MILLISECOND);
                }
                if (firstAbsenceNanos < minDeadlineNanos - ROUNDING_NANOS && !mayBeLost && countWrongClocks() <= 1) {
                    throw new InvariantViolation(
                            "NoEarlyExpiry",
                            "key=" + key + " has firstAbsenceNanos=" + firstAbsenceNanos + " and minDeadlineNanos="
                                    + minDeadlineNanos);
                }
                scheduleStep(reply.getElement(0).getText(), hasSeenAbsence || isAbsent, remainingCount);
            });
        }
    }

    /** A command on the key {@code @}, and its reply if that key is absent. */
    private enum Step {
        TOKEN_READ("EXISTS @", "0"),
        FRESH_READ("FRESH TYPE @", "none"),
        REMAINING_TIME("PTTL @", "-2"),
        SCAN("SCAN 0 COUNT 1000 MATCH @", "[0, []]"),
        FAILING_WRITE("TXN 3 REQUIREVERSION @ 0 3 REQUIREVERSION @ -1 2 DEL @", "[0, 1]"),
        EXTENSION("TXN 4 PEXPIRE @ " + Step.EXTENSION_MILLIS + " GT 2 EXISTS @", "[1, [0, 0]]");

        static final long EXTENSION_MILLIS = 200;

        final String template;
        final String absenceReply;

        Step(String template, String absenceReply) {
            this.template = template;
            this.absenceReply = absenceReply;
        }

        boolean isWrite() {
            return this == FAILING_WRITE || this == EXTENSION;
        }
    }
}
