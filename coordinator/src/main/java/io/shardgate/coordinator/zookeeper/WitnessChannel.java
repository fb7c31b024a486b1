package io.shardgate.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.coordinator.metadata.WriteWitness;
import io.shardgate.core.codec.RecordCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this coordinator's {@link WriteWitness}, and reads those of the others. A witness watches the metadata's parent node, and answers in an
 * ephemeral node. ZooKeeper is only their channel: a rollback loses or repeats messages, and forges none.
 */
final class WitnessChannel implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WitnessChannel.class);
    static final String WITNESSES_PATH = "/shardgate/witnesses";
    private static final RecordCodec<WriteWitness> CODEC = new RecordCodec<>(WriteWitness.class);

    /** A watch ends each wait earlier, except after the expiry of its session. */
    private static final long POLL_INTERVAL_MILLIS = 100;

    private final CuratorFramework client;
    private final List<ACL> acl;
    private final MemberContinuity continuity;
    /** The same for successive processes at one address. */
    private final String namePrefix;

    private final Semaphore requestSignal = new Semaphore(0);
    private final Semaphore answerSignal = new Semaphore(0);
    private final Watcher requestWatcher = _ -> requestSignal.release();
    private final Watcher answerWatcher = _ -> answerSignal.release();
    private final Thread thread;

    private boolean hasDeletedFormerAnswers;
    private volatile WriteWitness ownState;
    private volatile boolean isWriter;

    /** A blocked continuity volume stops only the witness's own thread, so an elected coordinator continues with the other witnesses. */
    WitnessChannel(
            CuratorFramework client,
            List<ACL> acl,
            String address,
            MemberContinuity continuity,
            Consumer<Throwable> failureHandler) {
        this.client = client;
        this.acl = acl;
        this.continuity = continuity;
        namePrefix = UUID.nameUUIDFromBytes(address.getBytes(UTF_8)) + "-";
        ownState = continuity.getWriteWitness();
        thread = Thread.ofPlatform().daemon().name("metadata-witness").start(() -> {
            try {
                runWitness();
            } catch (InterruptedException _) {
                LOGGER.debug("the witness has stopped");
            } catch (Throwable e) {
                failureHandler.accept(e);
            }
        });
    }

    /** Call it before a session's first request. The writer reads its own answer from memory, which saves a commit. */
    void beginWriting(ZooKeeper handle) throws KeeperException, InterruptedException {
        if (handle.exists(WITNESSES_PATH, false) == null) {
            handle.create(WITNESSES_PATH, new byte[0], acl, CreateMode.PERSISTENT);
        }
        isWriter = true;
    }

    void endWriting() {
        isWriter = false;
    }

    List<WriteWitness> readAnswers(ZooKeeper handle) throws KeeperException, InterruptedException {
        answerSignal.drainPermits();
        List<WriteWitness> answers = new ArrayList<>(List.of(ownState));
        for (String name : handle.getChildren(WITNESSES_PATH, answerWatcher)) {
            byte[] content = readNode(handle, WITNESSES_PATH + "/" + name, answerWatcher);
            if (content != null) {
                answers.add(CODEC.decodeRecord(content));
            }
        }
        return answers;
    }

    /** Returns when an answer may have changed since {@link #readAnswers}. */
    void awaitAnswer() throws InterruptedException {
        var _ = answerSignal.tryAcquire(POLL_INTERVAL_MILLIS, MILLISECONDS);
    }

    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join(ZooKeeperClients.SESSION_TIMEOUT_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runWitness() throws Exception {
        while (true) {
            client.blockUntilConnected();
            requestSignal.drainPermits();
            try {
                answerRequest(client.getZookeeperClient().getZooKeeper());
            } catch (KeeperException e) {
                LOGGER.debug("the witness cannot answer", e);
            }
            var _ = requestSignal.tryAcquire(POLL_INTERVAL_MILLIS, MILLISECONDS);
        }
    }

    private void answerRequest(ZooKeeper handle) throws KeeperException, InterruptedException {
        byte[] stored = handle.getData(FencedSession.METADATA_PATH, requestWatcher, null);
        WriteWitness state =
                ownState.recordEpoch(FencedSession.EPOCH_CODEC.decodeRecord(stored), EpochWriter.createRandomId());
        if (!state.equals(ownState)) {
            continuity.recordWriteWitness(state);
            ownState = state;
            answerSignal.release();
        }
        if (!isWriter && !state.equals(WriteWitness.NONE)) {
            publishAnswer(handle, CODEC.encodeRecord(state));
        }
    }

    private void publishAnswer(ZooKeeper handle, byte[] answer) throws KeeperException, InterruptedException {
        if (!hasDeletedFormerAnswers) {
            deleteFormerAnswers(handle);
            hasDeletedFormerAnswers = true;
        }
        String path = WITNESSES_PATH + "/" + namePrefix + Long.toHexString(handle.getSessionId());
        byte[] published = readNode(handle, path, null);
        if (published == null) {
            handle.create(path, answer, acl, CreateMode.EPHEMERAL);
        } else if (!Arrays.equals(published, answer)) {
            handle.setData(path, answer, -1);
        }
    }

    /** The answer of a crashed predecessor would keep its ID listed until its session expires. A running process publishes its answer again. */
    private void deleteFormerAnswers(ZooKeeper handle) throws KeeperException, InterruptedException {
        for (String name : handle.getChildren(WITNESSES_PATH, false)) {
            if (name.startsWith(namePrefix)) {
                handle.delete(WITNESSES_PATH + "/" + name, -1);
            }
        }
    }

    private static byte @Nullable [] readNode(ZooKeeper handle, String path, @Nullable Watcher watcher)
            throws KeeperException, InterruptedException {
        try {
            return handle.getData(path, watcher, null);
        } catch (KeeperException.NoNodeException _) {
            return null;
        }
    }
}
