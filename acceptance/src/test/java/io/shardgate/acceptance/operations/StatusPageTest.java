package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.findProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.server.StatusPage;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.IoBackend;
import io.shardgate.transport.TransportSettings;
import io.shardgate.transport.http.HttpServer;
import io.shardgate.transport.metrics.MetricRegistry;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Opens the status page in headless Chromium. Screenshots are written to {@code acceptance/target}. */
class StatusPageTest {
    private static final String ADMIN_SECRET = "status-page-secret";

    private static ChromeDriver browser;

    private final AtomicReference<CompletableFuture<ClusterStatus>> status = new AtomicReference<>();
    private HttpServer server;

    @BeforeAll
    static void startBrowser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findProgram("chromium").toFile())
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync")
                .addArguments("--disable-background-networking", "--disable-component-update")
                .addArguments("--disable-dev-shm-usage");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver").toFile())
                        .build(),
                options);
    }

    @AfterAll
    static void stopBrowser() {
        if (browser != null) {
            browser.quit();
        }
    }

    @AfterEach
    void stopServer() {
        if (server != null) {
            server.close();
        }
    }

    @Test
    void showsLargeClusterLegibly() throws IOException {
        openSyntheticPage("storage-9-2");

        assertThat(readTexts("#load-map .shard")).hasSize(SyntheticStatus.SHARD_COUNT);
        assertThat(readTexts("#load-map .high-load")).contains(String.valueOf(SyntheticStatus.HOT_SHARD_ID));
        assertThat(readTexts("#load-map .moving")).hasSize(SyntheticStatus.RUNNING_MOVE_COUNT);
        assertThat(readTexts("#moves progress")).hasSize(SyntheticStatus.RUNNING_MOVE_COUNT);
        assertThat(readTexts("#freezes circle")).hasSize(SyntheticStatus.ENDED_MOVE_COUNT);
        List<String> groups = readTexts(".group");
        assertThat(groups).hasSize(SyntheticStatus.GROUP_COUNT);
        assertThat(groups.get(SyntheticStatus.DEGRADED_GROUP_ID)).contains("degraded", "down");
        assertThat(groups.get(SyntheticStatus.LAGGING_GROUP_ID)).contains("storage-13-0primary", "async48K");
        assertThat(readTexts("#problems li")).hasSize(2).anyMatch(text -> text.contains("storage-13-2 lags by 48K"));
        for (int width : List.of(500, 1440)) {
            browser.manage().window().setSize(new Dimension(width, 2000));
            Files.write(Path.of("target", "status-" + width + ".png"), browser.getScreenshotAs(OutputType.BYTES));
            assertNoOverflow();
        }
        long mapBottom = (Long) browser.executeScript(
                "return Math.round(document.getElementById('load-map').getBoundingClientRect().bottom)");
        assertThat(mapBottom).as("the load map fits a screen of 1440 by 900").isLessThan(900);
        assertThat(browser.executeScript("return performance.getEntriesByType('resource')"
                        + ".every(entry => new URL(entry.name).origin === location.origin)"))
                .isEqualTo(true);
    }

    @Test
    void showsUserTextAsText() {
        String userText = "<img src=x><b id=\"markup\">'é' &amp; " + "n".repeat(150) + "</b>";
        openSyntheticPage(userText);

        assertThat(readTexts("img, #markup")).isEmpty();
        for (String selector : List.of("#identity", "#problems", "#moves", "#groups")) {
            assertThat(readTexts(selector).getFirst()).contains(userText);
        }
        assertNoOverflow();
    }

    @Test
    void marksStatusAsStaleUntilRefreshSucceeds() {
        openSyntheticPage("storage-9-2");

        var available = status.getAndSet(CompletableFuture.failedFuture(new IOException("no elected coordinator")));
        waitForText("#failure:not([hidden])", "no elected coordinator");
        assertThat(readTexts("main.stale .group")).hasSize(SyntheticStatus.GROUP_COUNT);

        status.set(available);
        waitForText("#health", "degraded");
        assertThat(readTexts("main.stale, #failure:not([hidden])")).isEmpty();
    }

    @Test
    void followsElectedCoordinatorOfRealCluster() {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 4)) {
            List<String> coordinatorIds = IntStream.range(0, 3)
                    .mapToObj(index -> "coordinator-" + index)
                    .sorted((left, right) -> Double.compare(
                            cluster.readMetric(right, "shardgate_coordinator_elected"),
                            cluster.readMetric(left, "shardgate_coordinator_elected")))
                    .toList();
            browser.get(cluster.getHttpUrl(coordinatorIds.getLast()));
            waitForText("#identity", "elected coordinator " + coordinatorIds.getFirst());
            waitForText("#health", "Healthy");

            cluster.terminateNode(coordinatorIds.getFirst());
            waitForText("#problems", "coordinator " + coordinatorIds.getFirst() + " is down");
            waitForText("#health.warning", "1 problem");
            cluster.moveShard(0, 1);
            cluster.killNode("storage-1-2");

            waitForText("#moves", "completed");
            waitForText("#freezes circle", "shard 0");
            waitForText("#problems", "storage-1-2");
        }
    }

    private void openSyntheticPage(String userText) {
        status.set(CompletableFuture.completedFuture(new SyntheticStatus(userText).createStatus()));
        var security = new SecuritySettings(null, new Secret(ADMIN_SECRET, "the test"), null, null);
        server = new HttpServer(
                new HostPort(HOST, 0),
                new TransportSettings(security, IoBackend.NIO, TransportSettings.DEFAULT_SEND_BUFFER_LIMIT_BYTES),
                new MetricRegistry());
        StatusPage.addPages(server, status::get);
        browser.get("http://operator:" + ADMIN_SECRET + "@" + HOST + ":" + server.getPort());
        waitForText("#health", "1 of 64 groups degraded");
    }

    private static void assertNoOverflow() {
        assertThat(browser.executeScript("return [...document.querySelectorAll('html, section, h3, .group, .shard')]"
                        + ".filter(element => element.scrollWidth > element.clientWidth)"
                        + ".map(element => element.outerHTML.slice(0, 200))"))
                .isEqualTo(List.of());
    }

    private static void waitForText(String selector, String expectedText) {
        await().atMost(WAIT_TIMEOUT)
                .untilAsserted(() -> assertThat(readTexts(selector)).anyMatch(text -> text.contains(expectedText)));
    }

    /** Reads in one script, because each refresh replaces the elements. */
    private static List<String> readTexts(String selector) {
        List<?> texts = (List<?>) browser.executeScript(
                "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)", selector);
        return texts.stream().map(String::valueOf).toList();
    }
}
