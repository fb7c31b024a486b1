/** Checks recorded histories against the promises. */
package io.shardgate.bench.verify;
