package io.shardgate.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.bench.MemoryDatabase.Defect;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the real generator and verifier on {@link MemoryDatabase}, which opens no socket. */
@Timeout(120)
class BenchCommandTest {
    private static final String DRIVER_OPTIONS = "--driver memory --router unused.invalid:1";

    private final String dataset = UUID.randomUUID().toString();

    @TempDir
    Path directory;

    private record Result(int exitCode, String output, String errors) {
        JsonNode parseJson() {
            return new JsonMapper().readTree(output);
        }
    }

    @AfterEach
    void deleteDatabase() {
        MemoryDatabase.DATABASES_BY_DATASET.remove(dataset);
    }

    @Test
    void acceptsACorrectDatabaseWithUnknownOutcomes() {
        createDatabase(Defect.NONE);
        Result result = runBench("--json");
        assertThat(result.exitCode).as(result.toString()).isZero();
        JsonNode report = result.parseJson();
        assertThat(report.at("/verdict/acknowledgedPurchaseCount").asLong()).isPositive();
        assertThat(report.at("/verdict/resendCount").asLong()).isPositive();
        assertThat(report.at("/phases/0/streams/0/reads/count").asLong()).isPositive();
        assertThat(report.at("/phases/0/streams/0/errorCounts").propertyNames())
                .containsExactly("write NOT_APPLIED TRYAGAIN", "write UNKNOWN TIMEOUT");
        assertThat(runBench().output).as("a second run on the same players").contains("Verdict: OK");
    }

    @Test
    void resendsUntilEveryPurchaseIsAnswered() {
        createDatabase(Defect.NONE);
        Result result = runBench("--resend-after=PT0.01S,PT0.05S", "--json");
        assertThat(result.exitCode).as(result.toString()).isZero();
        assertThat(result.parseJson().at("/phases/0/retryCounts/RESEND").asLong())
                .isPositive();
        assertThat(result.parseJson().get("errorCount").asLong()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "DROPS_WRITES, LOST_WRITE",
        "FORGETS_REQUEST_IDS, DUPLICATE_WRITE",
        "IGNORES_TOKENS, STALE_TOKEN_READ",
        "IGNORES_FRESH, STALE_FRESH_READ",
        "OMITS_ITEMS, PARTIAL_WRITE"
    })
    void findsTheDefect(Defect defect, String expectedViolation) {
        createDatabase(defect);
        Result result = runBench();
        assertThat(result.exitCode).isEqualTo(1);
        assertThat(result.output).contains(expectedViolation + " (", "Verdict: FAILED");
    }

    @Test
    void mergesGeneratorsAndFindsALaterLoss() {
        MemoryDatabase database = createDatabase(Defect.NONE);
        String first = directory.resolve("first").toString();
        String second = directory.resolve("second").toString();
        CompletableFuture<Result> other = CompletableFuture.supplyAsync(
                () -> runBench("--generator-count=2", "--generator-index=1", "--history", second));
        assertThat(runBench("--generator-count=2", "--history", first).exitCode).isZero();
        assertThat(other.join().exitCode).isZero();
        assertThat(runCommand(new TestVerify(), DRIVER_OPTIONS, first, second).output)
                .contains("2 generator(s)", "players again", "Verdict: OK");
        database.undoLastPurchases();
        assertThat(runCommand(new TestVerify(), "--json", first, second).exitCode)
                .isZero();
        assertThat(runCommand(new TestVerify(), DRIVER_OPTIONS, first, second).output)
                .contains("LOST_WRITE");
    }

    @Test
    void checksRealPlayersAndReusesTheirDataset() {
        createDatabase(Defect.NONE);
        Result first = runRealPlayers(
                "real-players", "--phase=steady,cached-logins,cold-logins", "--login-rate=2000", "--json");
        assertThat(first.parseJson().at("/verdict/isValid").asBoolean())
                .as(first.toString())
                .isTrue();
        assertThat(first.parseJson().get("figures").propertyNames())
                .contains("bulk load (MB/s)", "steady: write p99 (ms)", "cold-logins: p99 (ms)");
        String history = directory.resolve("history").toString();
        assertThat(runRealPlayers("--history", history).output)
                .contains("Verdict: OK")
                .doesNotContain("bulk load");
        assertThat(runCommand(new TestVerify(), DRIVER_OPTIONS, history).output)
                .contains("players again", "Verdict: OK");
    }

    @Test
    void runsOnlyTheStreamsOfEachPhaseOfABatchJob() {
        createDatabase(Defect.NONE);
        JsonNode report = runRealPlayers("batch-job", "--json").parseJson();
        assertThat(report.at("/verdict/isValid").asBoolean()).isTrue();
        assertThat(report.get("phases").valueStream().map(BenchCommandTest::listBusyStreams))
                .containsExactly(List.of("job"), List.of("game"), List.of("game", "job"));
    }

    @Test
    void checksABurstOfSavesOfVaryingSizeAgainFromItsHistory() {
        createDatabase(Defect.NONE);
        String history = directory.resolve("history").toString();
        JsonNode report = runRealPlayers(
                        "save-burst",
                        "--item-size=24,300",
                        "--value-size=100,5000",
                        "--save-rate=4000",
                        "--history",
                        history,
                        "--json")
                .parseJson();
        assertThat(report.at("/verdict/isValid").asBoolean()).isTrue();
        assertThat(report.at("/phases/1/streams/1/writes/count").asLong())
                .isGreaterThan(report.at("/phases/0/streams/1/writes/count").asLong());
        assertThat(runCommand(new TestVerify(), DRIVER_OPTIONS, history).output)
                .contains("players again", "Verdict: OK");
    }

    @Test
    void missesARequirementIfPurchasesFailInALoginBurst() {
        createDatabase(Defect.NONE);
        Result result = runRealPlayers("login-burst");
        assertThat(result.exitCode).as(result.toString()).isEqualTo(3);
        assertThat(result.output).contains("Required MISSED failed purchases", "Phase burst", "Verdict: OK");
    }

    @Test
    void mergesGeneratorsOfRealPlayers() {
        createDatabase(Defect.NONE);
        String first = directory.resolve("first").toString();
        String second = directory.resolve("second").toString();
        CompletableFuture<Result> other = CompletableFuture.supplyAsync(
                () -> runRealPlayers("--generator-count=2", "--generator-index=1", "--history", second));
        assertThat(runRealPlayers("--generator-count=2", "--history", first).output)
                .contains("Verdict: OK");
        assertThat(other.join().output).contains("Verdict: OK");
        assertThat(runCommand(new TestVerify(), DRIVER_OPTIONS, second, first).output)
                .contains("Verdict: OK");
    }

    @ParameterizedTest
    @CsvSource({
        "DROPS_OVERWRITES, PARTIAL_WRITE",
        "DROPS_SAVES, PARTIAL_WRITE",
        "KEEPS_TRADED_ITEMS, WRONG_ANSWER",
        "READS_STALE_ITEMS, STALE_TOKEN_READ"
    })
    void findsTheDefectInRealPlayers(Defect defect, String expectedViolation) {
        createDatabase(defect);
        Result result = runRealPlayers();
        assertThat(result.exitCode).isEqualTo(1);
        assertThat(result.output).contains(expectedViolation + " (", "Verdict: FAILED");
    }

    @ParameterizedTest
    @CsvSource({
        "--cold-start, need --player-size",
        "--item-size=100, need --player-size",
        "'--value-size=200,100', must not exceed maxBytes=100",
        "--write-share=1.5, --write-share=1.5 must be between 0 and 1",
        "--zipf=1, --zipf=1.0 must be",
        "--concurrency=4, exclude each other",
        "--generator-index=1, --generator-index=1 must be between 0 and 0",
        "--moves, pass --dir or --coordinator",
        "warm-shard, scenario='warm-shard' must be"
    })
    void namesAnInvalidOption(String option, String expectedMessage) {
        createDatabase(Defect.NONE);
        Result result = runBench(option);
        assertThat(result.exitCode).isNotZero();
        assertThat(result.errors).contains(expectedMessage);
    }

    private static List<String> listBusyStreams(JsonNode phase) {
        return phase.get("streams")
                .valueStream()
                .filter(stream -> stream.at("/sendDelay/count").asLong() > 0)
                .map(stream -> stream.get("name").asString())
                .toList();
    }

    private MemoryDatabase createDatabase(Defect defect) {
        return MemoryDatabase.DATABASES_BY_DATASET.computeIfAbsent(dataset, _ -> new MemoryDatabase(defect));
    }

    private Result runBench(String... arguments) {
        return runWorkload(" --duration PT0.7S --recent-read-share 0.2", arguments);
    }

    private Result runRealPlayers(String... arguments) {
        return runWorkload(" --duration PT0.5S --player-size 8000 --save-share 0.2", arguments);
    }

    private Result runWorkload(String workloadOptions, String... arguments) {
        String options =
                DRIVER_OPTIONS + " --server-pid " + ProcessHandle.current().pid() + " --dataset " + dataset
                        + " --rate 30000 --threads 2 --players 50 --warm-up PT0S --resend-share 0.1"
                        + " --fresh-read-share 0.1" + workloadOptions;
        return runCommand(new TestBench(), options, arguments);
    }

    private static Result runCommand(Object command, String options, String... arguments) {
        List<String> allArguments = new ArrayList<>(List.of(options.split(" ")));
        allArguments.addAll(List.of(arguments));
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int exitCode = new CommandLine(command)
                .registerConverter(Duration.class, Duration::parse)
                .registerConverter(ByteSize.class, text -> new ByteSize(Long.parseLong(text)))
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(allArguments.toArray(String[]::new));
        return new Result(exitCode, output.toString(), errors.toString());
    }

    private static final class TestBench extends BenchCommand {
        @Override
        protected ClusterControl openCluster() {
            return null;
        }
    }

    private static final class TestVerify extends VerifyCommand {
        @Override
        protected ClusterControl openCluster() {
            return null;
        }
    }
}
