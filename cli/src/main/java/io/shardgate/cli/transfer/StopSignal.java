package io.shardgate.cli.transfer;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Delays the exit after {@code SIGINT} or {@code SIGTERM} until it is closed, so that a transfer can save its position. */
final class StopSignal implements AutoCloseable {
    private static final long MAX_DELAY_SECONDS = 5;

    private final CountDownLatch closeLatch = new CountDownLatch(1);
    private final Thread hook = new Thread(this::delayExit, "transfer-stop");
    private volatile boolean isReceived;

    /** Without {@code isEnabled}, a signal ends the process at once. */
    StopSignal(boolean isEnabled) {
        if (isEnabled) {
            Runtime.getRuntime().addShutdownHook(hook);
        }
    }

    boolean isReceived() {
        return isReceived;
    }

    @Override
    public void close() {
        closeLatch.countDown();
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException _) {
            // The process is exiting.
        }
    }

    private void delayExit() {
        isReceived = true;
        try {
            boolean _ = closeLatch.await(MAX_DELAY_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
