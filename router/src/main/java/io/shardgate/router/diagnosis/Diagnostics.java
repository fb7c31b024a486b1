package io.shardgate.router.diagnosis;

/** The records that all event loops of a router process share. */
public record Diagnostics(SlowLog slowLog, HotTags hotTags) {
    public Diagnostics() {
        this(new SlowLog(), new HotTags());
    }
}
