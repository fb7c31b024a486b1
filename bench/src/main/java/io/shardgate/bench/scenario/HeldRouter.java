package io.shardgate.bench.scenario;

import io.netty.channel.EventLoop;
import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.driver.PipelinedConnection;
import io.shardgate.bench.driver.RespDriver;
import io.shardgate.bench.wide.Step;
import io.shardgate.client.ClientSettings;
import java.io.IOException;
import java.util.List;

/** A router that can be made to ignore the coordinator's map updates, with one connection for requests. */
final class HeldRouter implements AutoCloseable {
    final String address;
    final Driver driver;

    private final PipelinedConnection faultConnection;

    /** The argument of {@code FAULT HOLDMAP}. */
    enum MapHold {
        OFF,
        ON,
        STRICT
    }

    HeldRouter(String address, BenchRun run, EventLoop eventLoop) throws IOException {
        this.address = address;
        ClientSettings settings =
                run.connectionOptions.createSettings(List.of(address)).setRefusalRetried(true);
        driver = new RespDriver.RespFactory().openDriver(settings, 1, run.getContext().dataset);
        faultConnection = new PipelinedConnection(settings, eventLoop);
    }

    void setMapHold(MapHold hold) throws IOException, InterruptedException {
        Step step = Step.createStep("OK", "FAULT", "HOLDMAP", hold.name());
        step.checkReplies(faultConnection.executeCommands(step.commands()));
    }

    @Override
    public void close() {
        driver.close();
        faultConnection.close();
    }
}
