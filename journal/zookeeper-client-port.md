# A client without a secret ended a coordinator

**Found by** an independent model tester of the deployment.

**Symptom.** `digest` credentials of 1 MB on ZooKeeper's client port filled the heap in about 7 s.

**Cause.** ZooKeeper's requirement of SASL does not cover `auth` packets. Its `digest` provider accepts any credential, and the connection retains each.

**Fix.** With a cluster secret, that provider is off. An unauthenticated client could still hold sessions and buffers of 1 MB, and only the coordinator's own
process uses the port, so the port is now bound to a loopback address.

A process on the coordinator's own host could still occupy the 60 connections that ZooKeeper allows from one address, and so keep
the coordinator from reconnecting. ZooKeeper's connection factories have no hook between the accept and the first packet, so `UnauthenticatedClients` polls them, and closes
all but the eight newest. A local process that opens over 1,000 connections a second can still make an attempt fail.

**What remains.** With TLS, ZooKeeper lists a connection only after its handshake, and builds a TLS context for each. An independent model tester expired the coordinator's session with 70 idle local connections;
`clientPortLimitsUnfinishedTlsHandshakes` is expected to fail.

**Tests.** `UnauthenticatedPeerTest.refusesDigestCredentials`, `idleLocalConnectionsDoNotBlockTheClientPort` and `clientPortIsNotBoundToTheWildcardAddress`.
