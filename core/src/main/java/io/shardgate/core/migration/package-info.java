/**
 * Converts what release 0.1.0 stored, in format 1, to format 2. It maps bytes to bytes and uses none of the current records, so
 * a new field needs no change here: migrated data has its zero value.
 */
package io.shardgate.core.migration;
