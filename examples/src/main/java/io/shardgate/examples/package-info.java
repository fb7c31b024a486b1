/** Patterns for game servers on the Java client. docs/guide/examples.md describes them. */
package io.shardgate.examples;
