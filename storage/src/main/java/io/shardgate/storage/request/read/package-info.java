/** Executes the reads that have passed their checks. */
package io.shardgate.storage.request.read;
