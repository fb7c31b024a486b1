package io.shardgate.protocol;

/** The consecutive slots from {@code firstSlot} to {@code lastSlot}, inclusive. */
public record SlotRange(int firstSlot, int lastSlot) {
    public boolean containsSlot(int slot) {
        return firstSlot <= slot && slot <= lastSlot;
    }

    public int getSlotCount() {
        return lastSlot - firstSlot + 1;
    }

    /** Returns the lower half for {@code childIndex} 0, and the upper half for 1. The lower half of an odd count is the larger. */
    public SlotRange getHalf(int childIndex) {
        int middleSlot = (firstSlot + lastSlot) / 2;
        return childIndex == 0 ? new SlotRange(firstSlot, middleSlot) : new SlotRange(middleSlot + 1, lastSlot);
    }
}
