package io.shardgate.simulator;

/** No router outlasts a restore at level 2, so none can prove it. That proof would hide the absence of several rules. */
class AbandonedHistoryWithoutRoutersTest extends AbandonedHistoryCases {
    AbandonedHistoryWithoutRoutersTest() {
        super(2);
    }

    @Override
    void restoreFiles(Backup restored) {
        super.restoreFiles(restored);
        router.killProcess();
        router.startProcess();
    }
}
