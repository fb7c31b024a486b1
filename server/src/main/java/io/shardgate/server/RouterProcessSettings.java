package io.shardgate.server;

import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a router process.
 *
 * @param eventLoopCount the number of threads, each with its own clients and its own connections to storage nodes
 * @param orderedTimeout zero if commands outside {@code CALL} wait for their results
 * @param arePlainIncrementsAllowed see {@link RouterSettings}
 * @param arePrimaryReadsPreferred see {@link RouterSettings#withPrimaryReads}
 */
public record RouterProcessSettings(
        ProcessSettings process,
        int eventLoopCount,
        Duration requestTimeout,
        Duration orderedTimeout,
        boolean isFaultInjectionEnabled,
        boolean arePlainIncrementsAllowed,
        boolean arePrimaryReadsPreferred,
        @Nullable Path usersFile) {
    public static final Duration DEFAULT_REQUEST_TIMEOUT =
            Duration.ofMillis(RouterSettings.DEFAULT_REQUEST_TIMEOUT_MILLIS);

    private static final int MAXIMUM_EVENT_LOOP_COUNT = 256;

    public RouterProcessSettings {
        if (eventLoopCount < 1 || eventLoopCount > MAXIMUM_EVENT_LOOP_COUNT) {
            throw new IllegalArgumentException(
                    "eventLoopCount=" + eventLoopCount + " must be from 1 to " + MAXIMUM_EVENT_LOOP_COUNT);
        }
        if (requestTimeout.toMillis() <= 0) {
            throw new IllegalArgumentException(
                    "requestTimeout=" + requestTimeout.toMillis() + " ms must be at least 1 ms");
        }
        if (!orderedTimeout.isZero() && orderedTimeout.toMillis() <= 0) {
            throw new IllegalArgumentException(
                    "orderedTimeout=" + orderedTimeout.toNanos() + " ns must be 0 or at least 1 ms");
        }
        process.requireClusterSecretUnlessLoopback();
        if (usersFile == null) {
            process.requireSecretUnlessLoopback(
                    process.security().clientPassword(), "client password", SecuritySettings.CLIENT_PASSWORD_VARIABLE);
        } else {
            // Reports an invalid file before a local cluster starts any process.
            var _ = new UsersFile(usersFile, process.security());
        }
    }

    public RouterProcessSettings(
            ProcessSettings process, int eventLoopCount, Duration requestTimeout, boolean isFaultInjectionEnabled) {
        this(process, eventLoopCount, requestTimeout, Duration.ZERO, isFaultInjectionEnabled, false, false, null);
    }

    RouterSettings createRouterSettings() {
        Secret password = process.security().clientPassword();
        return new RouterSettings(
                        process.coordinatorAddresses(),
                        requestTimeout.toMillis(),
                        password == null ? null : password.getText(),
                        isFaultInjectionEnabled,
                        arePlainIncrementsAllowed)
                .withOrderedTimeout(orderedTimeout.toMillis())
                .withPrimaryReads(arePrimaryReadsPreferred);
    }
}
