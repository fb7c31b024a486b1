/** Admits, checks and executes the routers' requests, and replies to them. */
package io.shardgate.storage.request;
