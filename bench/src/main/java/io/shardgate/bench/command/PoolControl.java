package io.shardgate.bench.command;

import io.shardgate.bench.ClusterControl;
import io.shardgate.bench.ClusterControl.MoveRequest;
import io.shardgate.bench.ClusterControl.MoveState;
import io.shardgate.bench.ClusterControl.ServerProcess;
import io.shardgate.bench.ClusterControl.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Numbers the shards from the first one of a pool, so that scenarios and histories treat that pool as a whole cluster. */
record PoolControl(ClusterControl cluster, int firstShardId) implements ClusterControl {
    @Override
    public List<ServerProcess> listProcesses() throws IOException {
        return cluster.listProcesses();
    }

    @Override
    public Topology getTopology() throws IOException {
        Topology topology = cluster.getTopology();
        return new Topology(
                topology.groups(),
                topology.shardGroupIds().stream().skip(firstShardId).toList());
    }

    @Override
    public MoveState moveShard(MoveRequest request, Consumer<MoveState> listener)
            throws IOException, InterruptedException {
        return cluster.moveShard(
                new MoveRequest(
                        firstShardId + request.shardId(),
                        request.targetGroupId(),
                        request.maxFreeze(),
                        request.copyBytesPerSecond(),
                        request.catchUpBytesPerSecond()),
                listener);
    }

    @Override
    public void injectLag(String nodeId, Duration applyDelay, Duration receiveDelay) throws IOException {
        cluster.injectLag(nodeId, applyDelay, receiveDelay);
    }

    @Override
    public void switchPrimary(int groupId) throws IOException, InterruptedException {
        cluster.switchPrimary(groupId);
    }

    @Override
    public void startNode(String nodeId) throws IOException {
        cluster.startNode(nodeId);
    }

    @Override
    public boolean isHealthy() throws IOException {
        return cluster.isHealthy();
    }

    @Override
    public boolean setBalancerEnabled(boolean isEnabled) throws IOException {
        return cluster.setBalancerEnabled(isEnabled);
    }

    @Override
    public void killProcess(String nodeId) throws IOException {
        cluster.killProcess(nodeId);
    }

    @Override
    public void close() {
        cluster.close();
    }
}
