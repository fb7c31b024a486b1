/** The rows of transactions on several slots. */
package io.shardgate.commands.transaction;
