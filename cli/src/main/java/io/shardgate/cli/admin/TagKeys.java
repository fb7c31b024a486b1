package io.shardgate.cli.admin;

import io.shardgate.client.ClientSettings;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.server.history.HashTag;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists the keys of one hash tag in a running cluster. A tag may be anywhere in a key, so no pattern selects them, and the client
 * library scans only by pattern. They are adjacent in the order of cursors.
 */
final class TagKeys {
    private TagKeys() {}

    static List<byte[]> listKeys(ClientSettings settings, int poolIndex, HashTag tag)
            throws IOException, InterruptedException {
        List<byte[]> keys = new ArrayList<>();
        try (RouterLink link = RouterLink.connectToAny(settings)) {
            link.scanKeys(
                    poolIndex,
                    RowKeys.computeTagPosition(tag.text(), false),
                    RowKeys.computeTagPosition(tag.text(), true),
                    page -> page.stream().filter(tag::isTagOf).forEach(keys::add));
        }
        return keys;
    }
}
