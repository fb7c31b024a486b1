/** Builds and verifies the manifest of copied data directories, and restores them as a new cluster. */
package io.shardgate.server.restore;
