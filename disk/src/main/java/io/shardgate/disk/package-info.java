/** The production disk of a storage node. {@link io.shardgate.disk.FileDisk} joins the subpackages, which do not depend on it. */
package io.shardgate.disk;
