# A connection that closed during its migration was never released

Found by an independent model tester of the router. About 0.3% of short connections counted toward the connection limit until a restart.

**Cause.** Only `channelInactive` released a handler, and Netty omits that event for a deregistered channel.

**Fix.** The channel's close future has the same effect.

**Test.** `ConnectionLifetimeTest.releasesAConnectionThatClosesWhileItIsDeregistered`.
