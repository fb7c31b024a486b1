/** The roles of a member. The primary sends its log to the followers, and commits what either has made durable. */
package io.shardgate.storage.replication;
