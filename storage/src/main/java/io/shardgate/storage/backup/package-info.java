/** A member's part of the continuous backup, and of a restore from its archive. */
package io.shardgate.storage.backup;
