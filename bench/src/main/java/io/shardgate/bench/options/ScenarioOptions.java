package io.shardgate.bench.options;

import static io.shardgate.bench.options.OptionChecks.checkRange;

import io.shardgate.bench.ByteSize;
import io.shardgate.bench.ClusterControl.MoveRequest;
import io.shardgate.bench.wide.WideCase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of moves and injected lag. */
public final class ScenarioOptions {
    @Option(names = "--moves", description = "Keep one move running; every second move returns its shard.")
    private boolean hasMoves;

    @Option(names = "--move-count", paramLabel = "N", description = "hot-shard: number of moves. Default: 200.")
    private int moveCount = 200;

    @Option(names = "--move-timeout", description = "Count a longer move as failed, and start no other. Default: 1h.")
    private Duration moveTimeout = Duration.ofHours(1);

    @Option(names = "--save-rate", paramLabel = "N", description = "save-burst: saves per second. Default: 400.")
    private double saveRate = 400;

    @Option(names = "--move-interval", description = "Pause between moves. Default: 0s.")
    private Duration moveInterval = Duration.ZERO;

    @Option(
            names = "--after-switch",
            description = "hot-shard: time after the switch that belongs to a move's window. Default: the move's"
                    + " duration, from 2s to 10s; 300ms for a shorter move after the first ten.")
    private @Nullable Duration afterSwitch;

    @Option(
            names = "--read-rate",
            paramLabel = "N",
            description = "hot-shard: small reads per second on the shard. Default: 1000; real players: 4000.")
    private @Nullable Double readRate;

    @Option(
            names = "--login-rate",
            paramLabel = "N",
            description = "Logins of real players per second. Default: hot-shard: 30; real-players, scan-flood: 100.")
    private @Nullable Double loginRate;

    @Option(
            names = "--phase",
            split = ",",
            paramLabel = "NAME",
            description = "real-players: saturation, purchases, steady, cached-logins, cold-logins or"
                    + " login-saturation. Default: all.")
    private List<String> phaseNames = new ArrayList<>();

    @Option(names = "--max-freeze", description = "Limit of a move's write pause. Default: 50ms.")
    private Duration maxFreeze = Duration.ofMillis(50);

    @Option(names = "--copy-rate", paramLabel = "SIZE", description = "Limit of a move's copy per second; 0 for none.")
    private ByteSize copyRate = new ByteSize(-1);

    @Option(names = "--catch-up-rate", paramLabel = "SIZE", description = "Limit of a move's change log per second.")
    private ByteSize catchUpRate = new ByteSize(0);

    @Option(names = "--shard", paramLabel = "N", description = "hot-shard, stale-routers: the moved shard. Default: 0.")
    private @Nullable Integer shardId;

    @Option(
            names = "--shard-size",
            paramLabel = "SIZE",
            description = "hot-shard: data to preload. Default: 2MB; real players: 2GB.")
    private @Nullable ByteSize shardSize;

    @Option(
            names = "--background-rate",
            paramLabel = "N",
            description = "hot-shard: operations per second on the other shards. Default: 2000.")
    private double backgroundRate = 2000;

    @Option(names = "--lag", description = "Delay to inject on every group's followers. Default: 0s; lag-spike: 5s.")
    private @Nullable Duration lag;

    @Option(
            names = "--lag-mode",
            split = ",",
            paramLabel = "MODE",
            description = "apply (both followers), receive (asynchronous follower) or both."
                    + " Default: apply; lag-spike: each in turn.")
    private List<LagMode> lagModes = new ArrayList<>();

    @Option(names = "--trial-count", paramLabel = "N", description = "failover: trials of each fault. Default: 5.")
    private int trialCount = 5;

    public int getTrialCount() {
        return trialCount;
    }

    @Option(
            names = "--kill",
            description = "stale-routers, lag-spike: add phases that kill processes of the local cluster, and start"
                    + " them again.")
    private boolean isKillEnabled;

    @Option(
            names = "--spike-rate",
            paramLabel = "N",
            description = "lag-spike: add an overload of N operations per second to each mode of lag.")
    private double spikeRate;

    @Option(
            names = "--case",
            split = ",",
            paramLabel = "NAME",
            description = "wide: small, large, inventories, loads, saves, transactions or pipelines. Default: all.")
    private List<WideCase> wideCases = new ArrayList<>();

    public boolean isKillEnabled() {
        return isKillEnabled;
    }

    /** Returns 0 for no overload. */
    public double getSpikeRate() {
        return spikeRate;
    }

    public List<WideCase> getWideCases() {
        return wideCases.isEmpty() ? List.of(WideCase.values()) : wideCases;
    }

    public boolean hasMoves() {
        return hasMoves;
    }

    public int getMoveCount() {
        return moveCount;
    }

    public Duration getMoveTimeout() {
        return moveTimeout;
    }

    public double getSaveRate() {
        return saveRate;
    }

    public Duration getMoveInterval() {
        return moveInterval;
    }

    public Duration getMaxFreeze() {
        return maxFreeze;
    }

    public int getShardId(int shardCount) {
        int selectedId = Objects.requireNonNullElse(shardId, 0);
        checkRange("--shard", selectedId, 0, shardCount - 1L);
        return selectedId;
    }

    public boolean hasShardOptions() {
        return shardId != null || shardSize != null;
    }

    public long getShardBytes(long defaultBytes) {
        return shardSize == null ? defaultBytes : shardSize.byteCount();
    }

    public Duration getAfterSwitch(Duration defaultDuration) {
        return Objects.requireNonNullElse(afterSwitch, defaultDuration);
    }

    public double getReadRate(double defaultRate) {
        return Objects.requireNonNullElse(readRate, defaultRate);
    }

    public double getLoginRate(double defaultRate) {
        return Objects.requireNonNullElse(loginRate, defaultRate);
    }

    public List<String> getPhaseNames() {
        return phaseNames;
    }

    public double getBackgroundRate() {
        return backgroundRate;
    }

    public Duration getLag(Duration defaultLag) {
        return Objects.requireNonNullElse(lag, defaultLag);
    }

    public List<LagMode> getLagModes(LagMode... defaultModes) {
        return lagModes.isEmpty() ? List.of(defaultModes) : lagModes;
    }

    public MoveRequest createMoveRequest(int movedShardId, int targetGroupId) {
        return new MoveRequest(movedShardId, targetGroupId, maxFreeze, copyRate.byteCount(), catchUpRate.byteCount());
    }

    public void checkOptions() {
        checkRange("--move-count", moveCount, 1, 1_000_000);
        checkRange("--trial-count", trialCount, 1, 1_000);
        checkRange("--save-rate", saveRate, 1, 1_000_000);
        checkRange("--read-rate", getReadRate(0), 0, 100_000_000);
        checkRange("--login-rate", getLoginRate(0), 0, 1_000_000);
        checkRange("--spike-rate", spikeRate, 0, 100_000_000);
        checkRange("--background-rate", backgroundRate, 0, 100_000_000);
    }
}
