/** The settings, clock, timers and metrics of one elected coordinator. */
package io.shardgate.coordinator.runtime;
