/** The metadata store and the election on ZooKeeper. Only this package of the module uses threads and I/O. */
package io.shardgate.coordinator.zookeeper;
