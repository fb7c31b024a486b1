/** Data directory, state files, space reserve and paced deletion. It depends on no other package of this module. */
package io.shardgate.disk.file;
