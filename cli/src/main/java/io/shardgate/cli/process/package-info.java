/** The options, JVM settings and logging of one server process. */
package io.shardgate.cli.process;
