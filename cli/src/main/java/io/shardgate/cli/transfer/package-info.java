/** Import and export of keys, as an ordinary client of the routers. */
package io.shardgate.cli.transfer;
