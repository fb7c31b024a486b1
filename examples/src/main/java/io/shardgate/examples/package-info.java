/** Patterns for game servers on the Java client. docs/examples.md describes them. */
package io.shardgate.examples;
