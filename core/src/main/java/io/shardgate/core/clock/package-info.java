/** Unix time that tolerates wrong wall clocks. */
package io.shardgate.core.clock;
