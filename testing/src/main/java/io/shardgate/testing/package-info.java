/** The manual clock and network of unit tests. */
package io.shardgate.testing;
