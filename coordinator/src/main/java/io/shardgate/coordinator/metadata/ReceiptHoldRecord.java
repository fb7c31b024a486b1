package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.MapMessage.MapUpdate;

/**
 * How long all receipts are still kept after the latest forced recovery. An old or lost record only lengthens that time.
 *
 * @param minRecoveryTimeMillis identifies that recovery, as in {@link MapUpdate}
 * @param remainingMillis monotonic time that elected coordinators have yet to count
 */
@Tag(value = 960, level = FormatLevels.TRANSACTION_RECEIPTS)
public record ReceiptHoldRecord(
        @Tag(1) long minRecoveryTimeMillis, @Tag(2) long remainingMillis) implements StoredMetadata.Entry {
    public static final ReceiptHoldRecord NONE = new ReceiptHoldRecord(MapUpdate.NO_RECOVERY_TIME_MILLIS, 0);

    @Override
    public String getKey() {
        return "receipt-hold";
    }
}
