package io.shardgate.simulator.runtime;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** One end of a connection. The two ends close independently, so a message may arrive after its sender's disconnect. */
final class Endpoint implements Peer {
    static final long CONNECT_TIMEOUT_NANOS = SECOND;

    private final SimulatedProcess process;
    private final Host remoteHost;
    private final long connectionId;
    private final Network network;
    private final SimulationContext context;
    private final @Nullable Peer outboundPeer;
    private final List<Runnable> blockedArrivals = new ArrayList<>(0);
    private @Nullable Endpoint remote;
    private long lastArrivalNanos;
    private long lastDeliverableNumber = Long.MAX_VALUE;
    private long sentCount;
    private long deliveredNumber;
    private boolean isClosed;
    private boolean hasNoReceiver;

    private Endpoint(SimulatedProcess process, Host remoteHost, long connectionId, @Nullable Peer outboundPeer) {
        this.connectionId = connectionId;
        this.process = process;
        this.remoteHost = remoteHost;
        this.network = remoteHost.network;
        this.context = network.context;
        this.outboundPeer = outboundPeer;
        process.endpoints.add(this);
    }

    static Endpoint openConnection(SimulatedProcess process, Peer outboundPeer, Host remoteHost) {
        Endpoint client = new Endpoint(process, remoteHost, remoteHost.network.allocateConnectionId(), outboundPeer);
        SimulatedProcess remoteProcess = remoteHost.getProcess();
        if (!client.network.isConnected(process.host, remoteHost) || client.isPortBlocked()) {
            client.scheduleClose(client.context.random().nextLong(CONNECT_TIMEOUT_NANOS));
        } else if (remoteProcess == null) {
            client.scheduleClose(2 * client.network.chooseLatencyNanos());
        } else {
            Endpoint server = new Endpoint(remoteProcess, process.host, client.connectionId, null);
            client.remote = server;
            server.remote = client;
        }
        return client;
    }

    /** Returns an endpoint that delivers no message, and closes after {@code delayNanos}. */
    static Endpoint failConnection(SimulatedProcess process, Peer outboundPeer, Host remoteHost, long delayNanos) {
        Endpoint client = new Endpoint(process, remoteHost, remoteHost.network.allocateConnectionId(), outboundPeer);
        client.hasNoReceiver = true;
        client.scheduleClose(delayNanos);
        return client;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Returns the newest format level of the cluster's process that has opened this connection, if this is its other end. */
    OptionalInt findClientFormatLevel() {
        return outboundPeer == null && remote != null && !(remoteHost instanceof ClientHost)
                ? OptionalInt.of(remote.process.getMaxFormatLevel())
                : OptionalInt.empty();
    }

    /** Closes this end if the process of the other has ended, as a write would. */
    void probeConnection() {
        if (remote != null && remote.process.isStopped()) {
            scheduleClose(2 * network.chooseLatencyNanos());
        }
    }

    Host getRemoteHost() {
        return remoteHost;
    }

    @Override
    public boolean isWritable() {
        return !isClosed && sentCount - deliveredNumber < network.timing.sendBufferMessages();
    }

    @Override
    public void sendMessage(Message message) {
        if (process.isStopped() || hasNoReceiver) {
            return;
        }
        Envelope envelope = new Envelope(process.host, remoteHost, connectionId, message);
        network.notifySend(envelope);
        Endpoint receiver = remote;
        if (isClosed || receiver == null) {
            return;
        }
        long number = ++sentCount;
        Message received = network.copyMessage(message);
        Runnable delivery = () -> receiver.process.runEvent(() -> {
            deliveredNumber = Math.max(deliveredNumber, number);
            if (number <= lastDeliverableNumber && !receiver.isClosed) {
                network.notifyDelivery(envelope);
                receiver.process.getStateMachine().handleMessage(receiver.getPeer(), received);
            }
        });
        if (network.interceptMessage(envelope, delivery)) {
            deliveredNumber++;
        } else {
            transmitWithFaults(envelope, delivery);
        }
    }

    private void transmitWithFaults(Envelope envelope, Runnable delivery) {
        MessageFaults faults = network.getMessageFaults();
        SeededRandom random = context.random();
        if (random.nextBoolean(faults.lossProbability())) {
            context.recordEvent("network.loss", envelope);
            deliveredNumber++;
        } else if (random.nextBoolean(faults.reorderProbability())) {
            context.recordEvent("network.reorder", envelope);
            transmitOutOfOrder(delivery);
        } else {
            transmitInOrder(0, delivery);
        }
        // TRYAGAIN relies on TCP to deliver a request at most once.
        if (random.nextBoolean(faults.duplicateProbability()) && !(envelope.message() instanceof DataRequest)) {
            context.recordEvent("network.duplicate", envelope);
            transmitOutOfOrder(delivery);
        }
    }

    private void transmitInOrder(long extraNanos, Runnable arrival) {
        long nowNanos = context.scheduler().getNowNanos();
        long delayNanos = network.chooseLatencyNanos() + network.getLinkDelayNanos(process.host, remoteHost);
        lastArrivalNanos = Math.max(lastArrivalNanos, nowNanos + delayNanos + extraNanos);
        context.scheduler().scheduleAction(lastArrivalNanos - nowNanos, () -> handleArrival(arrival));
    }

    private void transmitOutOfOrder(Runnable arrival) {
        long delayNanos = context.random().nextLogUniform(MILLISECOND / 10, 3 * SECOND);
        context.scheduler().scheduleAction(delayNanos, () -> handleArrival(arrival));
    }

    private void handleArrival(Runnable arrival) {
        if (blockedArrivals.isEmpty() && !network.isCut(process.host, remoteHost) && !isPortBlocked()) {
            arrival.run();
            return;
        }
        if (blockedArrivals.isEmpty()) {
            network.addBlockedEndpoint(this);
        }
        blockedArrivals.add(arrival);
    }

    private boolean isPortBlocked() {
        return outboundPeer == null
                ? network.isPortBlocked(remoteHost, process.host)
                : network.isPortBlocked(process.host, remoteHost);
    }

    /** Delivers what a partition held back, as a retransmission does. What is still cut off stays blocked. */
    void retransmitMessages() {
        List<Runnable> arrivals = List.copyOf(blockedArrivals);
        blockedArrivals.clear();
        arrivals.forEach(this::handleArrival);
    }

    /** Closes both ends, each after its own delay. */
    void resetConnection() {
        scheduleClose(context.random().nextLogUniform(1000, 50 * MILLISECOND));
        if (remote != null) {
            remote.scheduleClose(context.random().nextLogUniform(1000, 50 * MILLISECOND));
        }
    }

    /** Any suffix of the undelivered messages was still in the send buffer, and is lost. */
    void handleProcessExit(long disconnectDelayNanos) {
        isClosed = true;
        if (context.random().nextBoolean()) {
            lastDeliverableNumber = context.random().nextLong(Math.min(deliveredNumber, sentCount), sentCount + 1);
        }
        Endpoint receiver = remote;
        if (receiver != null) {
            transmitInOrder(disconnectDelayNanos, receiver::closeEndpoint);
        }
    }

    private void scheduleClose(long delayNanos) {
        context.scheduler().scheduleAction(delayNanos, this::closeEndpoint);
    }

    private void closeEndpoint() {
        process.runEvent(() -> {
            if (!isClosed) {
                isClosed = true;
                process.endpoints.remove(this);
                context.writeTrace(() -> process.host + " disconnected from " + this);
                process.getStateMachine().handleDisconnect(getPeer());
            }
        });
    }

    private Peer getPeer() {
        return outboundPeer != null ? outboundPeer : this;
    }

    @Override
    public String toString() {
        return remoteHost + (outboundPeer == null ? " (inbound)" : " (outbound)");
    }
}
