package io.shardgate.cli.local;

import io.shardgate.cli.process.Role;
import io.shardgate.core.topology.Location;
import io.shardgate.transport.Ports;

/** One process of a local cluster. {@code port} is its {@code --listen} port. */
public record LocalNode(String id, Role role, int port, Location location, int portCount) {
    public String getAddress() {
        return Ports.LOOPBACK_HOST + ":" + port;
    }

    public int getHttpPort() {
        return port + 1;
    }

    public String getHttpAddress() {
        return Ports.LOOPBACK_HOST + ":" + getHttpPort();
    }
}
