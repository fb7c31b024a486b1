package io.shardgate.bench.scenario;

import io.shardgate.bench.driver.MultiplexDriver;
import io.shardgate.bench.wide.Step;
import io.shardgate.client.Command;
import io.shardgate.client.Session;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Runs any command in one session of the Java client that carries the load, and waits for its reply. Thread-safe. */
final class ClientCalls {
    private final Session session;

    ClientCalls(BenchRun run) {
        session = requireJavaClient(run).getClient().createSession();
    }

    static MultiplexDriver requireJavaClient(BenchRun run) {
        if (run.getContext().driver instanceof MultiplexDriver driver) {
            return driver;
        }
        throw new IllegalArgumentException(
                "this scenario needs --driver multiplex, not --driver " + run.connectionOptions.getDriverName());
    }

    /** Takes the arguments of {@link Step#encodeArguments}. */
    @Nullable
    Object executeCommand(Object... arguments) throws IOException, InterruptedException {
        return executeConcurrently(Collections.singletonList(Step.encodeArguments(arguments)))
                .getFirst();
    }

    void expectReply(Object expectedReply, Object... arguments) throws IOException, InterruptedException {
        Step step = Step.createStep(expectedReply, arguments);
        step.checkReplies(executeConcurrently(step.commands()));
    }

    /** Concurrent calls have no order, so integer replies are sorted. */
    List<@Nullable Object> executeConcurrently(List<byte[][]> commands) throws IOException, InterruptedException {
        List<CompletableFuture<Optional<Object>>> futures = new ArrayList<>();
        for (byte[][] arguments : commands) {
            futures.add(session.submitCommand(
                    Command.createCommand(arguments, reply -> Optional.ofNullable(reply.readValue()))));
        }
        List<@Nullable Object> replies = new ArrayList<>();
        try {
            for (CompletableFuture<Optional<Object>> future : futures) {
                replies.add(future.get().orElse(null));
            }
        } catch (ExecutionException e) {
            throw new IOException(String.valueOf(e.getCause()), e);
        }
        replies.sort(Comparator.comparingLong(reply -> reply instanceof Long number ? number : 0));
        return replies;
    }
}
