/** The secrets and TLS settings of a process. */
package io.shardgate.transport.security;
