# A test did not resend an admin request that a starting coordinator had reset

**Found by** CI, where `InProcessClusterTest` failed in two of five runs.

**Symptom.** An admin request failed just after the start of the coordinator.

**Cause.** The test was wrong. A coordinator closes its accepted connections when it announces its ensemble, so that each client gets the new greeting. Of 160 clients
that connected right after a start, 85 saw a close and 51 a reset. Without that close in `NettyEnvironment.announceCoordinators`, none failed.

**Fix.** The test resends what the CLI resends: a request that ends in any `IOException` but a `HandshakeException`. It does so only until the coordinator has executed its first command, because an
independent review found that it would otherwise pass a coordinator that drops connections at random.

**Failed attempt.** Resending only after a `ClosedChannelException` misses a reset, and a close during the handshake.
