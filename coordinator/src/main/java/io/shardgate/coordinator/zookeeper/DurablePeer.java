package io.shardgate.coordinator.zookeeper;

import java.io.IOException;
import java.util.function.Consumer;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/** A ZooKeeper peer that keeps its database and its epochs in a {@link DurableSnapshotLog}. */
final class DurablePeer extends QuorumPeer {
    /** An epoch was accepted since the start of this process. */
    volatile boolean hasAcceptedEpoch;

    private final DurableSnapshotLog files;
    private final Consumer<DurablePeer> startListener;

    DurablePeer(DurableSnapshotLog files, Consumer<DurablePeer> startListener) throws SaslException {
        this.files = files;
        this.startListener = startListener;
    }

    DataTree getTree() {
        return getZkDb().getDataTree();
    }

    @Override
    public void setTxnFactory(FileTxnSnapLog defaultFiles) {
        super.setTxnFactory(files);
    }

    @Override
    public synchronized void start() {
        super.start();
        startListener.accept(this);
    }

    @Override
    public void setAcceptedEpoch(long epoch) throws IOException {
        hasAcceptedEpoch = true;
        files.saveEpochs(epoch, Math.max(0, getCurrentEpoch()));
        super.setAcceptedEpoch(epoch);
    }

    @Override
    public void setCurrentEpoch(long epoch) throws IOException {
        files.saveEpochs(getAcceptedEpoch(), epoch);
        super.setCurrentEpoch(epoch);
    }
}
