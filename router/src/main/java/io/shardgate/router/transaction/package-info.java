/** Transactions on several slots: their division into parts, two-phase commit, and the resolution of abandoned attempts. */
package io.shardgate.router.transaction;
