/** Where requests wait for the event loop, a worker thread, the log or a read index, and where an overload is refused. */
package io.shardgate.storage.request.queue;
