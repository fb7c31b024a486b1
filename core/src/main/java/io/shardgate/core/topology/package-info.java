/** The addresses, routes and pools that locate a key. */
package io.shardgate.core.topology;
