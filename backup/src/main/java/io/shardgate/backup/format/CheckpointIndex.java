package io.shardgate.backup.format;

import io.shardgate.core.codec.Tag;
import java.util.List;

/** The first row key of each part of a checkpoint. */
public record CheckpointIndex(@Tag(1) List<byte[]> firstKeys) {}
