/**
 * Accepts client sockets, parses their input and applies flow control. The simulator replaces this layer.
 */
package io.shardgate.router.server;
