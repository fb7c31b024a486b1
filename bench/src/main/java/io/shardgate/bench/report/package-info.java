/** Samples the servers' figures, and formats the result of a run. */
package io.shardgate.bench.report;
