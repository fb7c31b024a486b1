package io.shardgate.simulator.runtime;

import io.netty.buffer.Unpooled;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.MessageCodec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The links between hosts, and their faults. */
public final class Network {

    private static final long CUT = -1;
    private static final long BLOCKED_PORT = -2;

    private record LinkFault(BiPredicate<Host, Host> links, long delayNanos) {
        boolean affectsLink(Host sender, Host receiver) {
            return links.test(sender, receiver)
                    && !sender.isExemptFromLinkFaults()
                    && !receiver.isExemptFromLinkFaults();
        }
    }

    private record Interceptor(Predicate<Envelope> filter, boolean isBlocking, List<Runnable> deliveries) {
        Interceptor(Predicate<Envelope> filter, boolean isBlocking) {
            this(filter, isBlocking, new ArrayList<>());
        }
    }

    private record StaleName(String address, Predicate<Host> clients, Host staleHost) {}

    final SimulationContext context;
    final TimingSettings timing;
    /** The value is null for an address that its host has given up. */
    private final Map<String, @Nullable Host> hostsByAddress = new HashMap<>();

    private final Map<String, Integer> hostCountsByNodeId = new HashMap<>();
    private final List<StaleName> staleNames = new ArrayList<>();
    private final List<NetworkObserver> observers = new ArrayList<>();
    private final List<LinkFault> linkFaults = new ArrayList<>();
    private final List<Interceptor> interceptors = new ArrayList<>();
    private final List<Endpoint> blockedEndpoints = new ArrayList<>();
    private MessageFaults messageFaults = MessageFaults.NONE;
    private long connectionCount;
    private int allocatedAddressCount;

    public Network(SimulationContext context, TimingSettings timing) {
        this.context = context;
        this.timing = timing;
    }

    public void addObserver(NetworkObserver observer) {
        observers.add(observer);
    }

    public void removeObserver(NetworkObserver observer) {
        observers.remove(observer);
    }

    public Host getHost(String address) {
        Host host = hostsByAddress.get(address);
        if (host == null) {
            throw new InvariantViolation("KnownAddress", "address=" + address + " names no host");
        }
        return host;
    }

    /** Returns the host that a new connection from {@code client} reaches, or null if no host has the address any more. */
    public @Nullable Host resolveAddress(Host client, String address) {
        for (StaleName name : staleNames) {
            if (name.address().equals(address) && name.clients().test(client)) {
                return name.staleHost();
            }
        }
        return hostsByAddress.containsKey(address) ? hostsByAddress.get(address) : getHost(address);
    }

    /** Returns an address that no host has had. */
    public String allocateAddress() {
        return "host-" + ++allocatedAddressCount + ":7000";
    }

    /** Lets new connections from {@code clients} to {@code address} reach {@code staleHost}, as a stale DNS entry does. */
    public Fault misdirectAddress(String address, Predicate<Host> clients, Host staleHost) {
        StaleName name = new StaleName(address, clients, staleHost);
        staleNames.add(name);
        return () -> staleNames.remove(name);
    }

    public void setMessageFaults(MessageFaults messageFaults) {
        this.messageFaults = messageFaults;
    }

    /** Blocks the directed links that {@code links} accepts. Healing delivers their messages or resets connections. */
    public Fault cutLinks(BiPredicate<Host, Host> links) {
        return addLinkFault(new LinkFault(links, CUT));
    }

    /** Cuts every link between {@code hosts} and the other hosts, in both directions. */
    public Fault isolateHosts(Collection<? extends Host> hosts) {
        Set<Host> side = Set.copyOf(hosts);
        return cutLinks((sender, receiver) -> side.contains(sender) != side.contains(receiver));
    }

    /** Like a firewall, cuts the connections that a client opens, or has opened, to a server. {@code links} takes them in that order. */
    public Fault blockPorts(BiPredicate<Host, Host> links) {
        return addLinkFault(new LinkFault(links, BLOCKED_PORT));
    }

    public Fault delayLinks(BiPredicate<Host, Host> links, long delayNanos) {
        return addLinkFault(new LinkFault(links, delayNanos));
    }

    /** Holds back the messages that {@code filter} accepts. Healing delivers them in order. */
    public Fault holdMessages(Predicate<Envelope> filter) {
        return addInterceptor(new Interceptor(filter, true), true);
    }

    public Fault dropMessages(Predicate<Envelope> filter) {
        return addInterceptor(new Interceptor(filter, true), false);
    }

    /** Records the messages that {@code filter} accepts. Healing delivers them a second time. */
    public Fault replayMessages(Predicate<Envelope> filter) {
        return addInterceptor(new Interceptor(filter, false), true);
    }

    /** Resets the connections between {@code host} and the hosts that {@code remoteHosts} accepts. */
    public void resetConnections(Host host, Predicate<Host> remoteHosts) {
        SimulatedProcess process = host.getProcess();
        if (process != null) {
            for (Endpoint endpoint : process.endpoints) {
                if (remoteHosts.test(endpoint.getRemoteHost())) {
                    endpoint.resetConnection();
                }
            }
        }
    }

    public boolean isConnected(Host first, Host second) {
        return !isCut(first, second) && !isCut(second, first);
    }

    public long chooseLatencyNanos() {
        return timing.latencyNanos() / 2 + context.random().nextLong(timing.latencyNanos());
    }

    private Fault addInterceptor(Interceptor interceptor, boolean deliversOnHeal) {
        interceptors.add(interceptor);
        return () -> {
            if (interceptors.remove(interceptor) && deliversOnHeal) {
                interceptor.deliveries().forEach(Runnable::run);
            }
        };
    }

    private Fault addLinkFault(LinkFault fault) {
        linkFaults.add(fault);
        return () -> {
            linkFaults.remove(fault);
            List<Endpoint> endpoints = List.copyOf(blockedEndpoints);
            blockedEndpoints.clear();
            for (Endpoint endpoint : endpoints) {
                if (context.random().nextBoolean(0.2)) {
                    endpoint.resetConnection();
                }
                long delayNanos = context.random().nextLogUniform(1000, 100 * Durations.MILLISECOND);
                context.scheduler().scheduleAction(delayNanos, endpoint::retransmitMessages);
            }
        };
    }

    long allocateConnectionId() {
        return ++connectionCount;
    }

    /** Returns the number of hosts with the node ID of {@code host}. Only the first gets the default address. */
    int addHost(Host host) {
        int hostCount = hostCountsByNodeId.merge(host.getNodeId(), 1, Integer::sum);
        if (hostCount == 1) {
            hostsByAddress.put(host.getAddress(), host);
        }
        return hostCount;
    }

    void rebindHost(Host host, String newAddress) {
        hostsByAddress.replace(host.getAddress(), host, null);
        hostsByAddress.put(newAddress, host);
    }

    void addBlockedEndpoint(Endpoint endpoint) {
        blockedEndpoints.add(endpoint);
    }

    MessageFaults getMessageFaults() {
        return messageFaults;
    }

    boolean isCut(Host sender, Host receiver) {
        return hasFault(CUT, sender, receiver);
    }

    boolean isPortBlocked(Host client, Host server) {
        return hasFault(BLOCKED_PORT, client, server);
    }

    private boolean hasFault(long kind, Host sender, Host receiver) {
        for (LinkFault fault : linkFaults) {
            if (fault.delayNanos() == kind && fault.affectsLink(sender, receiver)) {
                return true;
            }
        }
        return false;
    }

    long getLinkDelayNanos(Host sender, Host receiver) {
        long delayNanos = 0;
        for (LinkFault fault : linkFaults) {
            if (fault.delayNanos() > 0 && fault.affectsLink(sender, receiver)) {
                delayNanos += fault.delayNanos();
            }
        }
        return delayNanos;
    }

    boolean interceptMessage(Envelope envelope, Runnable delivery) {
        for (Interceptor interceptor : interceptors) {
            if (interceptor.filter().test(envelope)) {
                interceptor.deliveries().add(delivery);
                if (interceptor.isBlocking()) {
                    return true;
                }
            }
        }
        return false;
    }

    Message copyMessage(Message message) {
        return context.random().nextBoolean(timing.codecProbability())
                ? MessageCodec.readMessage(MessageCodec.writeMessage(Unpooled.buffer(), message))
                : message;
    }

    void notifySend(Envelope envelope) {
        context.writeTrace(() -> envelope.sender() + " -> " + envelope.receiver() + " "
                + ValueFormatter.formatValue(envelope.message()));
        for (int i = 0; i < observers.size(); i++) {
            observers.get(i).handleSend(envelope);
        }
    }

    void notifyDelivery(Envelope envelope) {
        context.writeTrace(() -> envelope.receiver() + " <- " + envelope.sender() + " "
                + envelope.message().getClass().getSimpleName());
        for (int i = 0; i < observers.size(); i++) {
            observers.get(i).handleDelivery(envelope);
        }
    }
}
