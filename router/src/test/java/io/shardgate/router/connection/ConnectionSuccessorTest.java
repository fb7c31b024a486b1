package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.protocol.SessionToken;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class ConnectionSuccessorTest {
    private static final SessionToken TOKEN =
            SessionToken.createEmpty(RouterFixture.CLUSTER_ID).raiseEntry(0, 3).raiseEntry(1, 3);

    @Test
    void sessionReadOnAnotherRouterFollowsTheEarlierWriteOfItsConnection() {
        RouterFixture source = new RouterFixture();
        RecordingClient client = new RecordingClient(source.router);
        client.sendCommands("SET b 1");
        source.sendReply(source.takeOnlyRequest(), "+OK\r\n", 41);

        DataRequest read = sendReadOnSuccessor(source, client, "b");

        assertThat(read.floorSequence()).isEqualTo(41);
        assertThat(read.isFresh()).isFalse();
    }

    @Test
    void sessionReadOnAnotherRouterIsFreshAfterAStoredReplyWithoutParticipants() {
        RouterFixture source = new RouterFixture();
        RecordingClient client = new RecordingClient(source.router);
        client.sendCommands("SESSION NEW GETREPLY b trade-1");
        SentMessage<DataRequest> lookup = source.takeOnlyRequest();
        source.deliverMessage(
                lookup.address(),
                new DataReply(
                        lookup.message().callId(),
                        "*1\r\n:1\r\n".getBytes(US_ASCII),
                        41,
                        false,
                        RouterFixture.HINTS,
                        41));
        source.sendReply(source.takeOnlyRequest(), "*0\r\n", 41);

        assertThat(sendReadOnSuccessor(source, client, "a").isFresh()).isTrue();
    }

    @Test
    void sessionReadOnAnotherRouterIsFreshAfterATradeHasTimedOut() {
        RouterFixture source = new RouterFixture(
                RouterSettings.createDefault(RouterFixture.COORDINATORS).withOrderedTimeout(1_000));
        RecordingClient client = new RecordingClient(source.router);
        client.sendCommands("SESSION NEW REQID trade-1 TXN 2 DEL b 2 DEL a");
        source.sendReply(source.takeOnlyRequest(), "*1\r\n*2\r\n:1\r\n*1\r\n:7\r\n", 5);
        source.environment.advanceMillis(60_000);
        assertThat(client.takeOutput()).startsWith("-TIMEOUT");

        assertThat(sendReadOnSuccessor(source, client, "a").isFresh()).isTrue();
    }

    private static DataRequest sendReadOnSuccessor(RouterFixture source, RecordingClient client, String key) {
        RouterFixture target = source.createSibling();
        client.connection
                .prepareSuccessor()
                .apply(target.router, client)
                .handleCommand(RouterFixture.splitArguments("SESSION " + TOKEN + " GET " + key));
        return target.takeOnlyRequest().message();
    }

    @Test
    void allocatesNoCopyOfTheReadFloors() {
        RouterFixture fixture = new RouterFixture();
        RecordingClient client = new RecordingClient(fixture.router);
        client.sendCommands("SET b 1");
        fixture.sendReply(fixture.takeOnlyRequest(), "+OK\r\n", 40);
        // The first call links the code.
        var _ = client.connection.prepareSuccessor();
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        var _ = client.connection.prepareSuccessor();
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(16 << 10);
    }
}
