/** The HTTP port of a process. */
package io.shardgate.transport.http;
