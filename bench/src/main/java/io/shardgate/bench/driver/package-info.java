/** Translates the workload's requests into the commands of a database, and defines the players' data. */
package io.shardgate.bench.driver;
