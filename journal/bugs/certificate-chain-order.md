# A certificate chain in another order was refused without its cause

**Found by** an independent model tester of the deployment.

**Symptom.** A file with the root before the intermediate certificate, or with one certificate twice, ended the start with "Certificate chain is not valid".

**Cause.** The JDK's key store needs each certificate once, and followed by its issuer.

**Fix.** `PemFiles.readChain` sorts the chain for the transport and for ZooKeeper. A chain that was in order is unchanged.

**Test.** `CertificatePathTest` and `RootExpiryTest`.
