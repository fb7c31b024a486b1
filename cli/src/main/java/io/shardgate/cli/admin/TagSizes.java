package io.shardgate.cli.admin;

import io.shardgate.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds the largest hash tags among keys that arrive in slot order. It holds only one slot's tags and the result. */
final class TagSizes {
    record TagSize(
            ByteBuffer tag, int shardId, long byteCount, long keyCount, ByteBuffer largestKey, long largestKeyBytes) {
        private TagSize addSize(TagSize other) {
            TagSize larger = other.largestKeyBytes > largestKeyBytes ? other : this;
            return new TagSize(
                    tag,
                    shardId,
                    byteCount + other.byteCount,
                    keyCount + other.keyCount,
                    larger.largestKey,
                    larger.largestKeyBytes);
        }
    }

    private final int shardId;
    private final int maxTagCount;
    private final Map<ByteBuffer, TagSize> slotSizes = new HashMap<>();
    private List<TagSize> largestSizes = List.of();
    private int currentSlot;

    TagSizes(int shardId, int maxTagCount) {
        this.shardId = shardId;
        this.maxTagCount = maxTagCount;
    }

    static List<TagSize> selectLargest(Stream<TagSize> sizes, int maxTagCount) {
        return sizes.sorted(Comparator.comparingLong(TagSize::byteCount).reversed())
                .limit(maxTagCount)
                .toList();
    }

    void addKey(byte[] key, long byteCount) {
        int slot = Slots.computeSlot(key);
        if (slot != currentSlot) {
            largestSizes = listLargest();
            slotSizes.clear();
            currentSlot = slot;
        }
        ByteBuffer tag = ByteBuffer.wrap(Slots.getHashTag(key));
        slotSizes.merge(
                tag, new TagSize(tag, shardId, byteCount, 1, ByteBuffer.wrap(key), byteCount), TagSize::addSize);
    }

    List<TagSize> listLargest() {
        return selectLargest(Stream.concat(largestSizes.stream(), slotSizes.values().stream()), maxTagCount);
    }
}
