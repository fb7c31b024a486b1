package io.shardgate.storage.state;

import io.shardgate.core.codec.Tag;

/**
 * The last change of the commit set in a log. It applies only until the end of {@code term}.
 *
 * @param position -1 after a readmission
 */
public record Exclusion(@Tag(1) long term, @Tag(2) int position) {}
