/** The writes that a primary starts by itself. */
package io.shardgate.storage.request.maintenance;
