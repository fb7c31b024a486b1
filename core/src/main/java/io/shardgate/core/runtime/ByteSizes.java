package io.shardgate.core.runtime;

import java.util.List;
import java.util.Locale;

/** Formats sizes for operators. */
public final class ByteSizes {
    private static final List<String> UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB");

    private ByteSizes() {}

    public static String formatSize(long byteCount) {
        int unitIndex = Math.min((63 - Long.numberOfLeadingZeros(byteCount | 1)) / 10, UNITS.size() - 1);
        double value = (double) byteCount / (1L << (10 * unitIndex));
        return String.format(Locale.ROOT, unitIndex == 0 ? "%.0f %s" : "%.1f %s", value, UNITS.get(unitIndex));
    }
}
