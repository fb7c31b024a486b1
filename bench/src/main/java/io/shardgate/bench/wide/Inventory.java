package io.shardgate.bench.wide;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The content of a hash with 100 bytes for each item, and the checks of the replies that list it. */
public final class Inventory {
    private final Map<String, String> items = new LinkedHashMap<>();

    public Inventory(int itemCount) {
        for (int index = 0; index < itemCount; index++) {
            items.put(
                    "item:" + index,
                    HexFormat.of()
                            .toHexDigits((index + 1) * 0x9E3779B97F4A7C15L)
                            .repeat(6)
                            .substring(0, 90));
        }
    }

    List<String> listNames() {
        return List.copyOf(items.keySet());
    }

    List<String> listValues() {
        return List.copyOf(items.values());
    }

    public List<String> listPairs() {
        List<String> pairs = new ArrayList<>();
        items.forEach((name, value) -> {
            pairs.add(name);
            pairs.add(value);
        });
        return pairs;
    }

    public boolean hasAllPairs(@Nullable Object reply) {
        return countMatchingPairs(reply) == items.size();
    }

    /** Returns -1 unless {@code reply} lists distinct items with their values. */
    int countMatchingPairs(@Nullable Object reply) {
        if (!(reply instanceof List<?> pairs)) {
            return -1;
        }
        Set<Object> names = new HashSet<>();
        for (int index = 0; index + 1 < pairs.size(); index += 2) {
            if (!names.add(pairs.get(index)) || !pairs.get(index + 1).equals(items.get(pairs.get(index)))) {
                return -1;
            }
        }
        return names.size();
    }
}
