# A cluster with Ed25519 or P-521 keys never served

**Found by** an independent model tester of the deployment.

**Symptom.** With Ed25519 keys, no coordinator was elected. With P-521 keys, no process could connect to another.

**Cause.** ZooKeeper's PEM reader knows no Ed25519 keys, and BoringSSL's client offers no P-521 signatures.

**Fix.** ZooKeeper gets a PKCS #12 file, and a process with a P-521 key uses the JDK's TLS. A process that uses BoringSSL still cannot connect to one with a P-521 key.

**Test.** `ZooKeeperMetadataStoreTest.ensembleWorksWithEd25519Keys` and `AuthenticationTest`.
