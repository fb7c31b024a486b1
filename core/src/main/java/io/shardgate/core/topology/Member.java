package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/** A storage node and its advertised {@code host:port} address. */
public record Member(@Tag(1) String nodeId, @Tag(2) String address) {}
