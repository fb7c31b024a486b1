/** The credit that a router reserves before it reads input or requests a reply. */
package io.shardgate.router.memory;
