package io.shardgate.backup.backend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.store.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The store against a server on the loopback address, with the behaviors in which S3 servers differ. */
class S3StoreTest {
    private static final int PAGE_SIZE = 2;
    private static final List<String> KEYS = List.of("d/a", "d/b", "d/c", "d/d", "d/e", "d/f", "d/g");

    enum Listing {
        VERSION_2,
        /** Ignores the parameters of ListObjectsV2. */
        VERSION_1,
        FIRST_PAGE_ONLY,
        UNSORTED
    }

    private final List<String> checksums = new CopyOnWriteArrayList<>();
    private volatile Listing listing = Listing.VERSION_2;
    private volatile boolean isBucketAbsent;
    private HttpServer server;
    private ObjectStore store;
    private Path credentials;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", this::handleRequest);
        server.start();
        credentials = Files.writeString(
                directory.resolve("keys"), "[default]\naws_access_key_id = test\naws_secret_access_key = test\n");
        store = new ObjectStores()
                .openStore("s3://saves?endpoint=http://127.0.0.1:"
                        + server.getAddress().getPort() + "&credentials=" + credentials);
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @EnumSource(names = {"VERSION_2", "VERSION_1"})
    void listingHasEveryNameOfItsRange(Listing serverListing) throws IOException {
        listing = serverListing;
        assertThat(store.listObjects("d", "", "~")).containsExactly("a", "b", "c", "d", "e", "f", "g");
        assertThat(store.listObjects("d", "a", "f")).containsExactly("b", "c", "d", "e");
        assertThat(store.listObjects("d", "e", "~")).containsExactly("f", "g");
    }

    @ParameterizedTest
    @EnumSource(names = {"FIRST_PAGE_ONLY", "UNSORTED"})
    void listingThatCannotBeCompletedFails(Listing serverListing) {
        listing = serverListing;
        assertThatIOException()
                .isThrownBy(() -> store.listObjects("d", "", "~"))
                .withMessageContaining("cannot list s3://saves/d/");
    }

    @Test
    void writeHasTheChecksumThatALockedBucketRequires() throws IOException {
        store.putObject("d/a", "abc".getBytes(UTF_8));
        assertThat(checksums).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
    }

    @Test
    void archiveIsCreatedOnAServerThatCreatesABucketAtItsFirstWrite() throws IOException {
        isBucketAbsent = true;

        ClusterArchive _ = ClusterArchive.createArchive(_ -> store, "s3://saves", 1);

        assertThat(checksums).as("the checksums of the written objects").hasSize(1);
    }

    @Test
    void absentBucketIsAnErrorForReaders() {
        isBucketAbsent = true;

        assertThatIOException().isThrownBy(() -> store.findObject("d/a")).withMessageContaining("no such bucket");
        assertThatIOException()
                .isThrownBy(() -> new ClusterArchive(store, 1).listPoints())
                .withMessageContaining("no such bucket");
        assertThatIOException()
                .isThrownBy(() -> ClusterArchive.openArchive(_ -> store, "s3://saves", 1))
                .withMessageContaining("no such bucket");
        assertThat(checksums).isEmpty();
    }

    @Test
    void wrappedSessionTokenIsRefusedWithoutRepeatingIt() throws IOException {
        Files.writeString(credentials, "aws_session_token = hidden\n  hidden\n", StandardOpenOption.APPEND);

        assertThatIOException()
                .isThrownBy(() -> store.listObjects("d", "", "~"))
                .withMessageContaining("on one line")
                .withMessageNotContaining("hidden");
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestMethod().equals("PUT")) {
                checksums.addAll(exchange.getRequestHeaders().getOrDefault("Content-MD5", List.of()));
                isBucketAbsent = false;
                exchange.sendResponseHeaders(200, -1);
                return;
            } else if (isBucketAbsent) {
                byte[] error =
                        "<Error><Code>NoSuchBucket</Code><Message>no such bucket</Message></Error>".getBytes(UTF_8);
                exchange.sendResponseHeaders(404, error.length);
                exchange.getResponseBody().write(error);
                return;
            }
            byte[] body = formatPage(
                            Arrays.stream(exchange.getRequestURI().getQuery().split("&", -1))
                                    .map(parameter -> parameter.split("=", 2))
                                    .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1])))
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private String formatPage(Map<String, String> parameters) {
        String afterKey = switch (listing) {
            case VERSION_2 -> parameters.getOrDefault("continuation-token", parameters.getOrDefault("start-after", ""));
            case VERSION_1 -> parameters.getOrDefault("marker", "");
            case FIRST_PAGE_ONLY, UNSORTED -> "";
        };
        List<String> remainingKeys =
                KEYS.stream().filter(key -> key.compareTo(afterKey) > 0).toList();
        List<String> page = listing == Listing.UNSORTED
                ? KEYS.reversed()
                : remainingKeys.stream().limit(PAGE_SIZE).toList();
        boolean isTruncated = page.size() < remainingKeys.size();
        return "<ListBucketResult><IsTruncated>" + isTruncated + "</IsTruncated>"
                + (isTruncated && listing == Listing.VERSION_2
                        ? "<NextContinuationToken>" + page.getLast() + "</NextContinuationToken>"
                        : "")
                + page.stream()
                        .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
                        .collect(Collectors.joining())
                + "</ListBucketResult>";
    }
}
