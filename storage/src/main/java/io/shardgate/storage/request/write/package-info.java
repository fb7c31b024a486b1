/** Executes and logs the writes that have passed their checks, and holds their replies until the commit. */
package io.shardgate.storage.request.write;
