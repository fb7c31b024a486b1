/** The command-line options of workloads, scenarios and connections, and their validation. */
package io.shardgate.bench.options;
