package io.shardgate.server;

import static java.util.Objects.requireNonNull;

import io.shardgate.router.Router;
import io.shardgate.router.RouterHeartbeats;
import io.shardgate.router.SequenceFloors;
import io.shardgate.router.diagnosis.Diagnostics;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.router.server.RespServer;
import io.shardgate.router.server.RespServerSettings;
import io.shardgate.router.server.RouterLoop;
import io.shardgate.transport.NettyEnvironment;
import io.shardgate.transport.Service;
import io.shardgate.transport.http.HttpServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Independent routers, one on each event loop, behind one RESP port. */
public final class RouterProcess extends ServerProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(RouterProcess.class);

    /** Only a connection that still makes progress delays the exit for so long. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(10);

    private final RouterProcessSettings settings;
    private @Nullable RespServer respServer;
    private Runnable stopReporter = () -> {};
    private Supplier<String> problemSupplier = () -> "";

    private RouterProcess(RouterProcessSettings settings, LearnedCoordinators learned) {
        super(settings.process(), learned);
        this.settings = settings;
    }

    /** {@code dataDirectory} holds only the coordinators' addresses. */
    public static RouterProcess startProcess(RouterProcessSettings settings, @Nullable Path dataDirectory) {
        ProcessSettings common = settings.process();
        LearnedCoordinators learned = dataDirectory == null
                ? LearnedCoordinators.locateInUserCache(
                        common.nodeId() + " " + common.advertisedAddress(), common.coordinatorAddresses())
                : LearnedCoordinators.locateInDataDirectory(dataDirectory, common);
        RouterProcess process = new RouterProcess(settings, learned);
        process.startProcess();
        return process;
    }

    @Override
    void startComponents(HttpServer httpServer) {
        RouterSettings routerSettings = loadRouterSettings();
        List<RouterLoop> loops = new ArrayList<>();
        SequenceFloors floors = new SequenceFloors();
        Diagnostics diagnostics = new Diagnostics();
        for (int index = 0; index < settings.eventLoopCount(); index++) {
            String name = "router-" + index;
            NettyEnvironment environment = settings.eventLoopCount() == 1
                    ? createEnvironment(name, Service.STORAGE)
                    : createEnvironment(name, Service.STORAGE, "event_loop", name);
            environment.prioritizeThreads();
            Router router =
                    environment.startStateMachine(() -> new Router(environment, routerSettings, floors, diagnostics));
            loops.add(new RouterLoop(environment, router));
        }
        RespServerSettings serverSettings = RespServerSettings.createForMemory(
                Runtime.getRuntime().maxMemory(),
                settings.process().memoryBytes(),
                loops.getFirst().environment().getSettings().security().tls() != null);
        respServer = addResource(new RespServer(loops, settings.process().listenAddress(), serverSettings));
        NettyEnvironment firstEnvironment = loops.getFirst().environment();
        RouterHeartbeats heartbeats =
                new RouterHeartbeats(firstEnvironment, settings.process().coordinatorAddresses(), problemSupplier);
        firstEnvironment.execute(heartbeats::sendPeriodically);
        stopReporter = () -> firstEnvironment.execute(heartbeats::reportStop);
        httpServer.setReadinessCheck(() -> loops.stream()
                .map(loop -> loop.environment().callAsync(loop.router()::canServe))
                .reduce(
                        CompletableFuture.completedFuture(true),
                        (left, right) -> left.thenCombine(right, Boolean::logicalAnd)));
    }

    private RouterSettings loadRouterSettings() {
        if (settings.usersFile() == null) {
            return settings.createRouterSettings();
        }
        UsersFile usersFile =
                new UsersFile(settings.usersFile(), settings.process().security());
        addResource(usersFile.startPolling());
        problemSupplier = usersFile::getProblem;
        return settings.createRouterSettings().withUsers(usersFile.getUsers());
    }

    @Override
    Duration getExtraDrainTimeout() {
        return DRAIN_TIMEOUT;
    }

    @Override
    void drainComponents() {
        stopReporter.run();

        try {
            if (!requireNonNull(respServer).drainConnections(DRAIN_TIMEOUT)) {
                LOGGER.warn(
                        "Closing the client connections that still have replies after {} ms", DRAIN_TIMEOUT.toMillis());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
