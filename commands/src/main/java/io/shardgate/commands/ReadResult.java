package io.shardgate.commands;

/**
 * The result of a read.
 *
 * @param reply one RESP3 value
 * @param observedSequence the largest key version examined; the reader's sequence after a scan or an absent key
 * @param scannedKeyCount the keys that {@code SCAN} returned, where an empty page counts as one
 */
public record ReadResult(byte[] reply, long observedSequence, int scannedKeyCount) {}
