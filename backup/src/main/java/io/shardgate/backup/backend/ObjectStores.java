package io.shardgate.backup.backend;

import io.shardgate.backup.store.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Opens the object store that a URL names. The S3 library is loaded only for an S3 URL. Thread-safe. */
public final class ObjectStores implements ObjectStore.Factory {
    private final Map<String, ObjectStore> clientsByUrl = new HashMap<>();

    @Override
    public synchronized ObjectStore openStore(String url) throws IOException {
        if (url.startsWith("file:///")
                && url.chars().noneMatch(character -> character == '?' || character == '#')
                && !url.contains("%00")) {
            return new DirectoryStore(Path.of(parseUrl(url).getPath()));
        } else if (!url.startsWith("s3://")) {
            throw new IOException(
                    "url=" + url + " must have the form file:///DIRECTORY or s3://BUCKET/PREFIX?endpoint=URL");
        }
        ObjectStore client = clientsByUrl.get(url);
        if (client == null) {
            client = S3Store.openStore(S3Location.parseUrl(parseUrl(url), System.getenv()));
            clientsByUrl.put(url, client);
        }
        return client;
    }

    static URI parseUrl(String url) throws IOException {
        try {
            return new URI(url.replace(" ", "%20"));
        } catch (URISyntaxException e) {
            throw new IOException("the archive's URL is invalid: " + e.getMessage(), e);
        }
    }
}
