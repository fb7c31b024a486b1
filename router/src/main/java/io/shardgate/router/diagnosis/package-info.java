/** What an operator can ask a router process about its clients and their requests. */
package io.shardgate.router.diagnosis;
