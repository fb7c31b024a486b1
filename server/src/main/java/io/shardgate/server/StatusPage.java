package io.shardgate.server;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.transport.http.HttpPage;
import io.shardgate.transport.http.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tools.jackson.databind.json.JsonMapper;

/** The read-only status page: three static files, and {@code /status.json}, which the page's script polls. */
public final class StatusPage {
    private StatusPage() {}

    public static void addPages(HttpServer server, Supplier<CompletableFuture<ClusterStatus>> statusSource) {
        addFile(server, "/", "index.html", "text/html");
        addFile(server, "/status.css", "status.css", "text/css");
        addFile(server, "/status.js", "status.js", "text/javascript");
        server.addPage(
                "/status.json",
                () -> statusSource
                        .get()
                        .handle((status, failure) -> failure == null
                                ? new HttpPage(
                                        200,
                                        "application/json",
                                        JsonMapper.shared().writeValueAsBytes(StatusJson.toJson(status)))
                                : HttpPage.createText(503, String.valueOf(failure.getMessage()))));
    }

    private static void addFile(HttpServer server, String path, String fileName, String mediaType) {
        try (InputStream input = requireNonNull(StatusPage.class.getResourceAsStream("status/" + fileName), fileName)) {
            HttpPage page = new HttpPage(200, mediaType + "; charset=utf-8", input.readAllBytes());
            server.addPage(path, () -> CompletableFuture.completedFuture(page));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read resource " + fileName, e);
        }
    }
}
