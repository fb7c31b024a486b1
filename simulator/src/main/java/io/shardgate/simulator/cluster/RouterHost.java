package io.shardgate.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.runtime.StateMachine;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.Network;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.List;

/** A machine that runs a Router. */
public final class RouterHost extends Host {
    private RouterSettings settings;

    RouterHost(Network network, int index, List<String> coordinatorAddresses) {
        super(network, "router-" + index);
        settings = RouterSettings.createDefault(coordinatorAddresses).allowPlainIncrements();
    }

    @Override
    protected StateMachine createStateMachine(SimulatedProcess newProcess) {
        return new Router(newProcess, settings);
    }

    /** Applies from the next start. */
    public void setOrderedTimeout(long timeoutMillis) {
        settings = settings.withOrderedTimeout(timeoutMillis);
    }

    /** Applies from the next start. */
    public void preferPrimaryReads() {
        settings = settings.withPrimaryReads(true);
    }

    public boolean hasOrderedTimeout() {
        return settings.hasOrderedTimeout();
    }

    /** Returns the router of the running process. */
    public Router getRouter() {
        return (Router) requireNonNull(getProcess()).getStateMachine();
    }

    SimulationContext getContext() {
        return context;
    }
}
