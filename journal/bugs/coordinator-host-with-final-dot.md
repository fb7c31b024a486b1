# With TLS, coordinators whose host names end in a dot formed no quorum

**Found by** an independent model tester of the deployment.

**Symptom.** All three started and never became ready.

**Cause.** The check at the start uses the JDK's rules, which ignore the dot. ZooKeeper's own verifier compares it.

**Fix.** A coordinator with the embedded ZooKeeper refuses such a name at its start, unless its certificate has an IP address, which ZooKeeper tries first. Removing the dot would change how the name is resolved.

**Test.** `ProbeTlsTest`.
