package io.shardgate.simulator;

/** Level 2 has no restart skips, which would hide the absence of several other rules. */
class AbandonedHistoryAtLevel2Test extends AbandonedHistoryCases {
    AbandonedHistoryAtLevel2Test() {
        super(2);
    }
}
