/** RESP, slots and session tokens, which clients and servers share. */
package io.shardgate.protocol;
