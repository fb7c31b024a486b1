# Thousands of incomplete requests ended a process without any secret

**Found by** an independent model tester of the ports.

**Symptom.** Connections that each sent an incomplete HTTP request or greeting, within the size limits, exhausted a server's memory.

**Cause.** The size and the time of each unauthenticated connection were bounded, but not their number.

**Fix.** The HTTP and internal ports use the `ConnectionLimit` of [ZooKeeper's ports](idle-quorum-connections.md). The internal ports' limit grows with the heap,
because a small one would make the routers of a fleet displace each other after a restart.

**Test.** `ConnectionFloodTest`.
