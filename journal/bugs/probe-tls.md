# The membership probe had no TLS

**Found by** an independent model tester of the deployment.

**Symptom.** With TLS on, port P+5 still carried a nonce and its HMAC in plain text, which allows offline guesses of the cluster secret.

**Cause.** `HistoryProbe` always used plain sockets.

**Fix.** It uses the TLS settings of ZooKeeper's quorum, with host name verification. A restarted coordinator needs a peer's report before it votes, so TLS
alone would stop a rolling upgrade. An unconditional fallback would let anyone on the path force plain text. A coordinator therefore falls back only
toward a peer that has itself sent an authentic plain request, which has already exposed as much, and only until that peer answers with TLS.

**Cost.** Each coordinator makes eight TLS handshakes a second. With TLS, a coordinator at a new address can join only once the others are upgraded.

**Test.** `ProbeTlsTest`.
