package io.shardgate.storage.cache;

import java.util.Arrays;

/**
 * Maps hashes to the addresses of cached records. It is many small tables with linear probing, which grow separately, so no
 * growth stalls the event loop.
 */
final class RecordIndex {
    static final long NO_ADDRESS = -1;

    // An element is 24 bits of the hash and, in 40 bits, the address in units of 8 bytes plus 1. An empty element is 0.
    private static final int ADDRESS_BITS = 40;
    private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
    private static final int RECORDS_PER_TABLE = 4096;
    private static final int MIN_TABLE_LENGTH = 8;

    /** Tells whether the record at an address is the one that is searched. */
    interface Matcher {
        boolean matchesRecord(long address, int replicaId, byte[] key);
    }

    private final long[][] tables;
    private final int[] elementCounts;
    private long recordCount;

    RecordIndex(long maxRecordCount) {
        tables = new long[Integer.highestOneBit(Math.clamp(maxRecordCount / RECORDS_PER_TABLE, 1, 1 << 20))][];
        Arrays.setAll(tables, _ -> new long[MIN_TABLE_LENGTH]);
        elementCounts = new int[tables.length];
    }

    long getRecordCount() {
        return recordCount;
    }

    long findAddress(long hash, int replicaId, byte[] key, Matcher matcher) {
        long[] table = tables[getTableIndex(hash)];
        int mask = table.length - 1;
        for (int slot = (int) hash & mask; table[slot] != 0; slot = (slot + 1) & mask) {
            long address = getAddress(table[slot]);
            if ((table[slot] & ~ADDRESS_MASK) == hash << ADDRESS_BITS
                    && matcher.matchesRecord(address, replicaId, key)) {
                return address;
            }
        }
        return NO_ADDRESS;
    }

    /** Returns the first element that a search for {@code hash} reads. */
    long readHomeSlot(long hash) {
        long[] table = tables[getTableIndex(hash)];
        return table[(int) hash & (table.length - 1)];
    }

    /** Returns the address of the first record that may have {@code hash}, without reading it. */
    long guessAddress(long hash) {
        long[] table = tables[getTableIndex(hash)];
        int slot = (int) hash & (table.length - 1);
        while (table[slot] != 0 && (table[slot] & ~ADDRESS_MASK) != hash << ADDRESS_BITS) {
            slot = (slot + 1) & (table.length - 1);
        }
        return table[slot] == 0 ? NO_ADDRESS : getAddress(table[slot]);
    }

    void addAddress(long hash, long address) {
        int tableIndex = getTableIndex(hash);
        recordCount++;
        if (++elementCounts[tableIndex] > tables[tableIndex].length / 4 * 3) {
            long[] grownTable = new long[2 * tables[tableIndex].length];
            for (long element : tables[tableIndex]) {
                if (element != 0) {
                    insertElement(grownTable, element);
                }
            }
            tables[tableIndex] = grownTable;
        }
        insertElement(tables[tableIndex], createElement(hash, address));
    }

    void removeAddress(long hash, long address) {
        long[] table = tables[getTableIndex(hash)];
        int mask = table.length - 1;
        int freeSlot = (int) hash & mask;
        for (; table[freeSlot] != createElement(hash, address); freeSlot = (freeSlot + 1) & mask) {
            if (table[freeSlot] == 0) {
                throw new IllegalStateException("the record at address=" + address + " is not indexed");
            }
        }
        // A later element moves back unless that would put it before its home slot.
        for (int slot = (freeSlot + 1) & mask; table[slot] != 0; slot = (slot + 1) & mask) {
            if (((slot - (int) (table[slot] >>> ADDRESS_BITS)) & mask) >= ((slot - freeSlot) & mask)) {
                table[freeSlot] = table[slot];
                freeSlot = slot;
            }
        }
        table[freeSlot] = 0;
        elementCounts[getTableIndex(hash)]--;
        recordCount--;
    }

    private int getTableIndex(long hash) {
        return (int) (hash >>> Integer.SIZE) & (tables.length - 1);
    }

    private static long getAddress(long element) {
        return ((element & ADDRESS_MASK) - 1) * Long.BYTES;
    }

    private static long createElement(long hash, long address) {
        return hash << ADDRESS_BITS | (address / Long.BYTES + 1);
    }

    private static void insertElement(long[] table, long element) {
        int slot = (int) (element >>> ADDRESS_BITS) & (table.length - 1);
        while (table[slot] != 0) {
            slot = (slot + 1) & (table.length - 1);
        }
        table[slot] = element;
    }
}
