package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

/** The timer of an I/O thread runs the callback of a call that times out. The same timer opens new connections. */
class ThrowingCallbackTest extends FakeRouterFixture {
    @Test
    void reconnectsAfterACheckedException() throws Exception {
        assertReconnection(new IOException("thrown as Kotlin code can"));
    }

    @Test
    void reconnectsAfterAFailureOfTheLogger() throws Exception {
        Logger logger = Logger.getLogger(Call.class.getName());
        resources.add(() -> logger.setFilter(null));
        logger.setFilter(record -> {
            throw new ExceptionInInitializerError("no free file descriptor");
        });
        assertReconnection(new IllegalStateException("thrown by the callback"));
    }

    private void assertReconnection(Throwable callbackFailure) throws Exception {
        Session session = connectClient(createSettings(startRouter()).setCallTimeout(Duration.ofSeconds(3)))
                .createSession();
        CountDownLatch callbackStart = new CountDownLatch(1);
        session.submitCommand(READ, new Callback<>() {
            @Override
            public void handleResult(Long result) {}

            @Override
            public void handleFailure(ShardgateException failure) {
                callbackStart.countDown();
                throwUndeclared(callbackFailure);
            }
        });
        callbackStart.await();

        calls.take().socket().close();
        assertThat(session.submitCommand(WRITE)).isNotDone();
        assertThat(calls.poll(20, TimeUnit.SECONDS))
                .as("the call on a new connection")
                .isNotNull();
    }

    @SuppressWarnings("unchecked")
    private static <E extends Throwable> void throwUndeclared(Throwable failure) throws E {
        throw (E) failure;
    }
}
