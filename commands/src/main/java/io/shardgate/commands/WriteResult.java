package io.shardgate.commands;

import io.shardgate.core.row.RowChange;
import java.util.List;

/**
 * The result of a write. The node sends {@code reply}, one RESP3 value, once everything that it has logged is committed.
 *
 * @param changes the entry to log at the reader's sequence + 1; empty for a duplicate, and for a refusal that does not
 *     have to advance the retention watermark
 * @param sequence the sequence of the write; for a duplicate, of the original; otherwise, without changes, the reader's
 */
public record WriteResult(byte[] reply, List<RowChange> changes, long sequence, boolean isDuplicate) {}
