package io.shardgate.bench.load;

/**
 * The shares of the kinds of operation. A read that is none of the listed kinds is of the session's own profile.
 *
 * @param writeShare of all operations
 * @param recentReadShare of reads: a session reads its profile within a second of its own purchase
 * @param otherReadShare of reads: another player's profile
 * @param inventoryReadShare of reads: the session's counters and inventory, in one transaction; for real players, one item
 * @param freshReadShare of reads: the session's profile, with {@code FRESH}
 * @param loginShare of reads: the first read of a new session, which loads all of a real player
 * @param resendShare of purchases: sent twice with the same request ID
 * @param failedGuardShare of purchases: the price exceeds the gold
 * @param tradeShare of real players' writes: deletes one item and adds another
 * @param saveShare of real players' writes: overwrites the saved game
 * @param reconnectShare of real players' logins: loads an active player instead of a cold one
 */
public record Mix(
        double writeShare,
        double recentReadShare,
        double otherReadShare,
        double inventoryReadShare,
        double freshReadShare,
        double loginShare,
        double resendShare,
        double failedGuardShare,
        double zipfExponent,
        double tradeShare,
        double saveShare,
        double reconnectShare) {
    public static final Mix LOGINS = new Mix(0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0);
    public static final Mix RECONNECTS = new Mix(0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 1);
    public static final Mix SAVES = new Mix(1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0);

    public Mix {
        double listedReadShare = recentReadShare + otherReadShare + inventoryReadShare + freshReadShare + loginShare;
        if (listedReadShare > 1.000_001) {
            throw new IllegalArgumentException(
                    "the shares of reads sum to " + listedReadShare + ", expected at most 1");
        }
        if (tradeShare + saveShare > 1.000_001) {
            throw new IllegalArgumentException(
                    "--trade-share=" + tradeShare + " and --save-share=" + saveShare + " must sum to at most 1");
        }
        if (!(zipfExponent >= 0 && zipfExponent < 1)) {
            throw new IllegalArgumentException("--zipf=" + zipfExponent + " must be at least 0 and below 1");
        }
    }

    public Mix withWriteShare(double newWriteShare) {
        return new Mix(
                newWriteShare,
                recentReadShare,
                otherReadShare,
                inventoryReadShare,
                freshReadShare,
                loginShare,
                resendShare,
                failedGuardShare,
                zipfExponent,
                tradeShare,
                saveShare,
                reconnectShare);
    }

    /** The other reads keep their proportions. */
    public Mix withLoginShare(double newLoginShare) {
        double scale = loginShare == 1 ? 0 : (1 - newLoginShare) / (1 - loginShare);
        return new Mix(
                writeShare,
                scale * recentReadShare,
                scale * otherReadShare,
                scale * inventoryReadShare,
                scale * freshReadShare,
                newLoginShare,
                resendShare,
                failedGuardShare,
                zipfExponent,
                tradeShare,
                saveShare,
                reconnectShare);
    }

    public Mix withOnlyPurchases() {
        return new Mix(1, 0, 0, 0, 0, 0, resendShare, failedGuardShare, zipfExponent, 0, 0, 0);
    }
}
