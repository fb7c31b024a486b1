/** The experiments of {@code bench}: their phases, faults and required figures. */
package io.shardgate.bench.scenario;
