package io.shardgate.backup.format;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import java.util.List;

/** What a restore of any point needs from the newest one, so that the loss of either object hides nothing. */
public record LastPoint(
        @Tag(880) String pointName, @Tag(881) List<StoreDifference> differences) {
    public long getNumber() {
        return PointName.parseName(pointName).orElseThrow().number();
    }
}
