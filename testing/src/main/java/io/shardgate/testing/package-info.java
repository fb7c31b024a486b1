/** The manual clock and network of unit tests, and the marker of expected failures. */
package io.shardgate.testing;
