/** The connections between coordinators, which make the elected one reachable through the others. */
package io.shardgate.coordinator.relay;
