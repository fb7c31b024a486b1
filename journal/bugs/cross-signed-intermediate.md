# A cross-signed intermediate certificate was not sent

**Found by** a model's reading of the [fix for the order of a chain](certificate-chain-order.md), which caused it. Before that, such a file ended the start.

**Symptom.** The file had the intermediate key twice, signed by an old and by a new root. A peer that trusted only the second root failed with "PKIX path building failed".

**Cause.** `CertificatePath.sortChain` kept one path, because a PKCS12 key store refuses anything else.

**Fix.** The other issuers follow that path, and the transport and ZooKeeper use JKS, which takes any chain. Netty's `keyStoreType` sufficed only for BoringSSL: its JDK provider ignores it, and so gets a key manager.

**Test.** `AuthenticationTest.eitherRootOfACrossSignedIntermediateCertificateSuffices`, and `ZooKeeperMetadataStoreTest.ensembleWorksWithEd25519Keys`.

**Regression.** An independent model tester of the cluster appended a renewed intermediate certificate to a full chain with the expired one. The processes started, and every connection failed with "validity check failed": the served path took the file's first issuer, while the check at the start took the one with the latest expiry. The JDK ignores the alternatives behind a path that reaches a trusted root. Both now choose with `findIssuer`, which also skips a later certificate with the same name and another key. Test: `CertificatePathTest.servesTheSigningIssuerWithTheLatestExpiryInAnyFileOrder`.
