package io.shardgate.commands.keyspace;

import java.util.function.Supplier;

/** Receives the fields of a large hash in scan order. */
@FunctionalInterface
public interface FieldVisitor {
    /** Returns false to end the scan. A long value is read only if {@code value} is called. */
    boolean visitField(long position, byte[] name, Supplier<byte[]> value);
}
