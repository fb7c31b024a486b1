/** The stored records, and the interface of the replicated store that holds them. */
package io.shardgate.coordinator.metadata;
