/** Copies checkpoints between nodes. It depends on {@code store} and {@code file}. */
package io.shardgate.disk.transfer;
