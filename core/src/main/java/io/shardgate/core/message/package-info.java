/** The messages between routers, storage nodes and coordinators. */
package io.shardgate.core.message;
