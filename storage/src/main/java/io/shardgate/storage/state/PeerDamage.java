package io.shardgate.storage.state;

/** What the other two members of the group hold of a shard, by their last reports. */
public enum PeerDamage {
    NONE,
    /** One is damaged, and its log continues the other's intact store. Together they have every write that either logs. */
    RECOVERABLE,
    /** They could not rebuild the shard without this member, so an acknowledged write would not survive its loss. */
    UNRECOVERABLE
}
