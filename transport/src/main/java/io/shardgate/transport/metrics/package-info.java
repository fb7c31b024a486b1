/** The Prometheus metrics of a process. */
package io.shardgate.transport.metrics;
