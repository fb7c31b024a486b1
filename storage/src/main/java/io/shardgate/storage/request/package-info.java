/** Checks the routers' requests, and dispatches them to the queues and executors of the subpackages. */
package io.shardgate.storage.request;
