/** Patterns for game servers on the Java client. docs/guide/data-modelling.md describes them. */
package io.shardgate.examples;
