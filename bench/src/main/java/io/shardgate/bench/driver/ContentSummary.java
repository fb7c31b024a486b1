package io.shardgate.bench.driver;

/**
 * What a read of a whole player shows beyond its counters.
 *
 * @param itemResidue the spent gold less the sum of the bought items' indexes, modulo {@link Dataset#PRICE_MODULUS}.
 *     No purchase changes it, but a count that moves to another item does
 * @param valueChecksum the unsigned CRC32C of the saved game, or {@link #NO_SAVE}. For a real player, the sum of
 *     {@link Items#computeChecksum} over the values in the reply that this generator wrote
 */
public record ContentSummary(long itemResidue, long valueChecksum) {
    public static final long NO_SAVE = -1;
}
