# A client without a secret ended a coordinator

**Found by** an independent model tester of the deployment.

**Symptom.** `digest` credentials of 1 MB on ZooKeeper's client port filled the heap in about 7 s.

**Cause.** ZooKeeper's requirement of SASL does not cover `auth` packets. Its `digest` provider accepts any credential, and the connection retains each.

**Fix.** With a cluster secret, that provider is off. An unauthenticated client could still hold sessions and buffers of 1 MB, and only the coordinator's own
process uses the port, so the port is now bound to a loopback address.

A process on the coordinator's own host could still occupy the 60 connections that ZooKeeper allows from one address, and so keep
the coordinator from reconnecting. ZooKeeper's connection factories have no hook between the accept and the first packet, so `UnauthenticatedClients` polls them, and closes
all but the eight newest. A local process that opens over 1,000 connections a second can still make an attempt fail.

**Tests.** `UnauthenticatedPeerTest.refusesDigestCredentials`, `idleLocalConnectionsDoNotBlockTheClientPort` and `clientPortIsNotBoundToTheWildcardAddress`.

## With TLS

Another independent model tester expired the coordinator's session with 70 idle local connections.

**Cause.** ZooKeeper decrypted the key store for each connection, under a lock and on the threads that serve the sessions. It also lists a
connection only after its handshake, so nothing limited the unfinished ones.

**Fix.** The port has one TLS context. A handler on the listening channel gives each handshake 1.6 s, as the coordinator's own client does, and
the 129th displaces the oldest. ZooKeeper's own limit of handshakes was rejected: it refuses the newest connection, so idle ones would block the coordinator.

**Cost.** None.

**Tests.** `UnauthenticatedPeerTest.clientPortLimitsUnfinishedTlsHandshakes`, `clientPortDoesNotLoadTheKeyStoreForAConnection` and `UnfinishedHandshakesTest`.
