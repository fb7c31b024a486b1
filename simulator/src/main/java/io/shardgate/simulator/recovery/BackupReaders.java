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
    private static final int MAX_REPEATED_RESTORE_COUNT = 6;

    private final SimulatedCluster cluster;
    private final Players players;
    private final SeededRandom random;
    private final ClusterArchive archive;
    private final FeedConsumer feed;
    private final List<PlayerRestore> restores = new ArrayList<>();

    /** These are checked again at the end, when the archive has the most history, and perhaps a gap, after their time. */
    private final List<PlayerRestore> repeatedRestores = new ArrayList<>();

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
        restores.addAll(repeatedRestores);
        readArchive();
    }

    private void readArchive() {
        try {
            feed.readNewPoints();
            while (restores.size() > (isStopped ? 0 : 2)) {
                PlayerRestore restore = restores.removeFirst();
                restore.checkRestore(archive);
                if (repeatedRestores.size() < MAX_REPEATED_RESTORE_COUNT) {
                    repeatedRestores.add(restore);
                }
            }
        } catch (IOException e) {
            throw new InvariantViolation("RestorablePoint", String.valueOf(e.getMessage()), e);
        }
    }
}
