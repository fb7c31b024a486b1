/** The names and contents of an archive's objects, which docs/internals/archive.md describes. */
package io.shardgate.backup.format;
