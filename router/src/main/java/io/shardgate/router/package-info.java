/**
 * The state machine of one event loop of a router. The layers are server, connection, this package, dispatch and
 * routing; each uses only the later ones.
 */
package io.shardgate.router;
