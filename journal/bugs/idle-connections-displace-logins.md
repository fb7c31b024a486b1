# One host's idle connections displaced other hosts' logins

**Found by** an independent model tester of access control.

**Symptom.** At a router's connection limit, a game server that had not yet sent `AUTH` was closed, although another host held all other connections.

**Cause.** The router closed the oldest unauthenticated connection of all hosts, unlike the other ports.

**Fix.** It uses their `ConnectionLimit`, which closes the oldest one of the host that has the most.

**Test.** `LoginDisplacementTest`.
