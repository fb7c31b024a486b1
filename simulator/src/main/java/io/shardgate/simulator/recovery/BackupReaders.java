package io.shardgate.simulator.recovery;

import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.workload.FeedConsumer;
import io.shardgate.simulator.workload.PlayerRestore;
import io.shardgate.simulator.workload.Players;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The operator's commands that read the archive while the backup runs: the feed, and restores of single players. */
public final class BackupReaders {
    private final SimulatedCluster cluster;
    private final Players players;
    private final SeededRandom random;
    private final ClusterArchive archive;
    private final FeedConsumer feed;
    private final List<PlayerRestore> restores = new ArrayList<>();
    private boolean isStopped;

    /** The cluster must exist. */
    public BackupReaders(SimulatedCluster cluster, Players players) {
        this.cluster = cluster;
        this.players = players;
        random = cluster.getContext().random();
        archive = new ClusterArchive(cluster.getArchive(), cluster.fetchStatus().clusterId());
        feed = new FeedConsumer(players, archive);
    }

    public void scheduleReads() {
        cluster.getContext().scheduler().scheduleAction(random.nextLong(2 * SECOND), () -> {
            if (!isStopped) {
                readArchive();
                for (int count = 0; count < 2; count++) {
                    cluster.getContext()
                            .scheduler()
                            .scheduleAction(
                                    random.nextLong(SECOND), () -> restores.add(new PlayerRestore(cluster, players)));
                }
                scheduleReads();
            }
        });
    }

    public void finishReads() {
        isStopped = true;
        readArchive();
    }

    private void readArchive() {
        try {
            feed.readNewPoints();
            while (restores.size() > (isStopped ? 0 : 2)) {
                restores.removeFirst().checkRestore(archive);
            }
        } catch (IOException e) {
            throw new InvariantViolation("RestorablePoint", String.valueOf(e.getMessage()), e);
        }
    }
}
