/** Keeps a delayed plain write, whose client may have left, from overwriting a newer one. */
package io.shardgate.storage.request.stall;
