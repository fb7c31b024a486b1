package io.shardgate.disk.store;

/** What the stores of a node have in common. */
record StoreContext(
        RocksResources resources,
        ValueCompressor compressor,
        RecordSplitter splitter,
        StoreMaintenance maintenance,
        Checkpoints checkpoints,
        FileVerifier verifier,
        DamageClassifier classifier,
        ReadHangs readHangs) {}
