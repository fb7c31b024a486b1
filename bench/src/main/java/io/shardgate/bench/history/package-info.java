/** The file in which a generator records each operation and its outcome. */
package io.shardgate.bench.history;
