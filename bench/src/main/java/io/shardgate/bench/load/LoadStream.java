package io.shardgate.bench.load;

import org.jspecify.annotations.Nullable;

/**
 * A source of load whose figures are reported by themselves. With small players, each of its threads acts as a game
 * server with its own sessions, whose session {@code n} belongs to player {@code n} modulo the number of players.
 *
 * @param playerIds busiest first
 * @param sessionCount over all threads
 * @param areSessionsPrepared every session reads once before the load starts, so that it holds a token
 * @param rate operations per second, at random intervals; 0 for a closed loop
 * @param maxInFlightCount over all threads; a closed loop stays at this limit
 * @param activePlayers the sessions of real players; null for small players
 */
public record LoadStream(
        String name,
        int[] playerIds,
        int sessionCount,
        boolean areSessionsPrepared,
        double rate,
        int maxInFlightCount,
        int threadCount,
        Mix mix,
        @Nullable ActivePlayers activePlayers) {
    public static final int DEFAULT_MAX_IN_FLIGHT_COUNT = 100_000;

    /** Returns an open loop of one thread on the same players. */
    public LoadStream deriveOpenLoop(String newName, double newRate, Mix newMix) {
        return new LoadStream(
                newName,
                playerIds,
                sessionCount,
                areSessionsPrepared,
                newRate,
                DEFAULT_MAX_IN_FLIGHT_COUNT,
                1,
                newMix,
                activePlayers);
    }

    /** Returns a closed loop on the same players. */
    public LoadStream deriveClosedLoop(String newName, int concurrency, Mix newMix) {
        return new LoadStream(
                newName,
                playerIds,
                sessionCount,
                areSessionsPrepared,
                0,
                concurrency,
                threadCount,
                newMix,
                activePlayers);
    }

    public LoadStream withActivePlayers(ActivePlayers newPlayers) {
        return new LoadStream(
                name,
                playerIds,
                sessionCount,
                areSessionsPrepared,
                rate,
                maxInFlightCount,
                threadCount,
                mix,
                newPlayers);
    }
}
