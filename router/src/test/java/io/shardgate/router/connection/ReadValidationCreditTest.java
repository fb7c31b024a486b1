package io.shardgate.router.connection;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.ManualOwner;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A read of several slots validates each key with a step that is several times as large as the key's argument. */
class ReadValidationCreditTest {
    private static final int KEY_COUNT = 2_000;
    private static final String MANY_KEYS_READ = "TXN 2 GET a " + (KEY_COUNT + 1) + " EXISTS"
            + IntStream.range(0, KEY_COUNT).mapToObj(index -> " {b}" + index).collect(joining());
    private static final String PART_REPLY = "*2\r\n:1\r\n*1\r\n:7\r\n";

    private final RouterFixture fixture = new RouterFixture();
    private final CreditPool pool = new CreditPool(16 << 20);
    private final RecordingClient client = new RecordingClient(fixture.router, pool);

    @Test
    void readHoldsNoCreditForItsValidationWhileAPartIsUnanswered() {
        client.sendCommands(MANY_KEYS_READ);
        fixture.environment.advanceMillis(10);
        List<SentMessage<DataRequest>> reads = fixture.takeRequests();
        fixture.sendReply(reads.getFirst(), PART_REPLY, 5);
        client.serviceConnection();
        long waitingBytes = pool.getGrantedBytes();

        fixture.sendReply(reads.getLast(), PART_REPLY, 5);
        client.serviceConnection();

        assertThat(waitingBytes).isLessThan(100L * KEY_COUNT);
        assertThat(pool.getGrantedBytes()).isGreaterThan(waitingBytes + 300L * KEY_COUNT);
    }

    @Test
    void conflictReleasesTheCreditBeforeTheNextAttempt() {
        client.sendCommands(MANY_KEYS_READ);
        answerReads().forEach(validation -> fixture.sendReply(validation, "_\r\n", 6));
        fixture.environment.advanceMillis(10);
        client.serviceConnection();

        assertThat(fixture.takeRequests()).hasSize(2);
        assertThat(pool.getGrantedBytes()).isLessThan(100L * KEY_COUNT);
    }

    @Test
    void orderedReadWaitsForTheCreditOfItsValidation() {
        client.sendCommands(MANY_KEYS_READ);
        CreditAccount holder = ManualOwner.exhaustPool(pool);
        assertThat(answerReads()).isEmpty();

        holder.closeAccount();
        client.serviceConnection();
        List<SentMessage<DataRequest>> validations = answerReads();
        client.serviceConnection();
        assertThat(pool.getGrantedBytes()).isGreaterThan(300L * KEY_COUNT);

        validations.forEach(request -> fixture.sendReply(request, "*0\r\n", 5));
        client.serviceConnection();
        assertThat(client.takeOutput()).isEqualTo("*2\r\n:1\r\n*2\r\n:7\r\n:7\r\n");
        assertThat(pool.getGrantedBytes()).isZero();
    }

    @Test
    void orderedTimeoutEndsTheWaitForValidationCredit() {
        RouterFixture timed = new RouterFixture(
                RouterSettings.createDefault(RouterFixture.COORDINATORS).withOrderedTimeout(1_000));
        RecordingClient reader = new RecordingClient(timed.router, pool);
        reader.sendCommands(MANY_KEYS_READ);
        CreditAccount holder = ManualOwner.exhaustPool(pool);
        timed.environment.advanceMillis(10);
        timed.takeRequests().forEach(request -> timed.sendReply(request, PART_REPLY, 5));

        timed.environment.advanceMillis(900);
        reader.serviceConnection();
        assertThat(reader.takeOutput()).isEmpty();
        timed.environment.advanceMillis(100);
        assertThat(reader.takeOutput()).startsWith("-TIMEOUT");

        holder.closeAccount();
        reader.serviceConnection();
        timed.environment.advanceMillis(100);
        assertThat(timed.takeRequests()).isEmpty();
        assertThat(reader.takeOutput()).isEmpty();
        assertThat(pool.getGrantedBytes()).isZero();
    }

    @Test
    void callWithoutCreditForItsValidationIsRefused() {
        RecordingClient caller = new RecordingClient(fixture.router, new CreditPool(512 << 10));
        caller.sendCommands("MULTIPLEX TRANSACTIONS");

        caller.sendCommands("CALL 1 -1 0  " + MANY_KEYS_READ);

        assertThat(answerReads()).isEmpty();
        assertThat(caller.takeOutput()).contains("-TRYAGAIN", "validate the keys");
    }

    @Test
    void validatesARepeatedKeyOnce() {
        client.sendCommands("TXN 2 GET a 101 EXISTS" + " b".repeat(100));

        assertThat(answerReads())
                .hasSize(2)
                .allMatch(request -> request.message().arguments().length < 10);
    }

    /** Returns the validations. */
    private List<SentMessage<DataRequest>> answerReads() {
        fixture.environment.advanceMillis(10);
        fixture.takeRequests().forEach(request -> fixture.sendReply(request, PART_REPLY, 5));
        fixture.environment.advanceMillis(10);
        return fixture.takeRequests();
    }
}
