package io.shardgate.backup.backend;

import io.shardgate.backup.store.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;

/** Opens the object store that a URL names. Thread-safe. */
public final class ObjectStores implements ObjectStore.Factory {
    @Override
    public ObjectStore openStore(String url) throws IOException {
        if (url.startsWith("file:///")) {
            return new DirectoryStore(Path.of(parseUrl(url).getPath()));
        }
        throw new IOException("url=" + url + " must have the form file:///DIRECTORY");
    }

    private static URI parseUrl(String url) throws IOException {
        try {
            return new URI(url.replace(" ", "%20"));
        } catch (URISyntaxException e) {
            throw new IOException("the archive's URL is invalid: " + e.getMessage(), e);
        }
    }
}
