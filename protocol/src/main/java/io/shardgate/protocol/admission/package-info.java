/** The limits and request classes on which the Java client, routers and storage nodes base their admission control. */
package io.shardgate.protocol.admission;
