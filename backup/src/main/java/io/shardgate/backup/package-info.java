/** Builds, reads, verifies and expires the chains of checkpoints and segments that restore points name. */
package io.shardgate.backup;
