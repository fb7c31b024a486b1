/** Administrative commands and the cluster status, with the registries that only they use. */
package io.shardgate.coordinator.admin;
