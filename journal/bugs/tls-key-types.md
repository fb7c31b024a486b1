# A cluster with Ed25519 or P-521 keys never served

**Found by** an independent model tester of the deployment.

**Symptom.** With Ed25519 keys, no coordinator was elected. With P-521 keys, no process could connect to another.

**Cause.** ZooKeeper's PEM reader knows no Ed25519 keys, and BoringSSL's client offers no P-521 signatures.

**Fix.** ZooKeeper gets a PKCS #12 file, and a process with a P-521 key uses the JDK's TLS. Netty cannot change the signatures that BoringSSL offers, so a
connection whose negotiation fails is opened once more with the JDK's TLS. A first attempt switched only the next connection, which lost the first message.

**Test.** `ZooKeeperMetadataStoreTest.ensembleWorksWithEd25519Keys` and `AuthenticationTest`.
