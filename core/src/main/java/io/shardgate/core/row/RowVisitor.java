package io.shardgate.core.row;

/** Receives the rows of a scan. */
@FunctionalInterface
public interface RowVisitor {
    /** Returns false to end the scan. */
    boolean visitRow(byte[] key, byte[] value);
}
