package io.shardgate.peers;

import io.shardgate.bench.BenchCommand;
import io.shardgate.bench.ByteSize;
import io.shardgate.bench.ClusterControl;
import io.shardgate.cli.text.Units;
import io.shardgate.peers.PeerCluster.Manifest;
import io.shardgate.peers.PeerCluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.ScopeType;

/** The operations on a peer's cluster that need its Java driver. */
@Command(
        name = "peers/client",
        description = "Benchmark or administer a cluster that peers/cluster started.",
        subcommands = PeerCommand.PeerBenchCommand.class)
public final class PeerCommand {
    private static final int DEFAULT_ELECTION_TIMEOUT_MILLIS = 10_000;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "The directory of the cluster. Without it, bench needs --router.")
    private @Nullable Path directory;

    @Option(names = "--help", usageHelp = true, scope = ScopeType.INHERIT, description = "Show this help message.")
    @SuppressWarnings("UnusedVariable") // picocli reads it.
    private boolean isHelpRequested;

    @Command(name = "bench")
    static final class PeerBenchCommand extends BenchCommand {
        @ParentCommand
        private PeerCommand parent;

        @Override
        protected @Nullable ClusterControl openCluster() throws IOException {
            return parent.directory == null ? null : parent.openCluster();
        }
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PeerCommand())
                .registerConverter(Duration.class, Units::parseDuration)
                .registerConverter(ByteSize.class, text -> new ByteSize(Units.parseSize(text)))
                .execute(arguments));
    }

    @Command(name = "init", description = "Form the groups, and assign the shards.")
    void initializeCluster() throws IOException, InterruptedException {
        try (PeerCluster cluster = openCluster()) {
            cluster.initializeCluster();
        }
    }

    @Command(name = "init-replica-set", description = "Form a replica set of running MongoDB servers.")
    void initializeReplicaSet(
            @Option(names = "--name", required = true) String name,
            @Option(names = "--members", paramLabel = "HOST:PORT", split = ",", required = true) List<String> addresses)
            throws IOException, InterruptedException {
        List<Node> members = addresses.stream()
                .map(address -> new Node(address, "storage", 0, -1, address))
                .toList();
        try (MongoCluster cluster =
                new MongoCluster(new Manifest("mongodb", DEFAULT_ELECTION_TIMEOUT_MILLIS, members))) {
            cluster.initiateReplicaSet(name, members);
            PeerCluster.POLLER.waitUntil(
                    "the replica set has a primary", () -> members.stream().anyMatch(cluster::isPrimary));
        }
    }

    private PeerCluster openCluster() throws IOException {
        if (directory == null) {
            throw new IllegalArgumentException("this command needs --dir D");
        }
        return PeerCluster.openCluster(directory);
    }

    @Command(name = "move", description = "Move a shard to another group, and wait.")
    void moveShard(
            @Option(names = "--shard", paramLabel = "N", required = true) int shardId,
            @Option(names = "--to-group", paramLabel = "G", required = true) int groupId)
            throws IOException, InterruptedException {
        if (shardId < 0 || shardId >= PeerCluster.SHARD_COUNT || groupId < 0 || groupId >= PeerCluster.GROUP_COUNT) {
            throw new IllegalArgumentException("--shard=" + shardId + " must be from 0 to "
                    + (PeerCluster.SHARD_COUNT - 1) + ", and --to-group=" + groupId + " from 0 to "
                    + (PeerCluster.GROUP_COUNT - 1));
        }
        try (PeerCluster cluster = openCluster()) {
            cluster.transferShard(shardId, groupId);
        }
    }

    @Command(name = "primary", description = "Print the node ID of a group's primary.")
    void printPrimary(@Option(names = "--group", paramLabel = "G", required = true) int groupId) throws IOException {
        try (PeerCluster cluster = openCluster()) {
            System.out.println(cluster.findPrimary(groupId).id());
        }
    }
}
