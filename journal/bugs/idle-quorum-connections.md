# Idle connections kept a coordinator out of the quorum

**Found by** an independent model tester of the deployment.

**Symptom.** Three silent connections to the leader's quorum port, or 60 to the probe ports, kept a restarted coordinator down for as long as they reconnected.

**Cause.** Each port had a small, fixed capacity for authentications, which a silent peer occupied: the accepting thread of the quorum port, 20 threads
of the election port, and 16 of the probe.

**Fix.** On all three, each connection authenticates on its own thread, and `UnauthenticatedSockets` bounds their number and age by closing old ones.
ZooKeeper allocates a SASL token of the declared length, up to 2 MB, so `SaslPacketInput` limits it to 4 KiB. The wire protocol is unchanged.

Accepting only the members' addresses would break hosts whose outbound address differs from the advertised one.

An independent model tester of this fix found that the first version read each waiting socket's address again at every eviction. ZooKeeper's TLS socket
throws while it starts its handshake, which ended the accepting thread. The address is now read once, before any other thread has the socket. The same tester left 2,000
threads in name lookups that a close does not end, so the threads have a limit too.

**Risk.** `ConcurrentAuthLeader` relies on ZooKeeper calling `addLearnerHandler` before it reads a follower's first packet.
`leaderClosesAFollowerThatSkipsTheAuthentication` fails if another version does not.

**Tests.** `UnauthenticatedPeerTest` and `UnauthenticatedSocketsTest`.
