/** Detects primaries that run but do not serve their routers, and switches them over. */
package io.shardgate.coordinator.health;
