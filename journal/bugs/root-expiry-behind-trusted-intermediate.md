# A root certificate's expiry was not reported beside its intermediate one

**Found by** an independent model tester of access control and monitoring.

**Symptom.** With both in `--tls-ca`, the metric ignored a root that had five days left. Clients with OpenSSL verify up to the root.

**Cause.** `CertificatePath` ended at the first trusted issuer.

**Fix.** For the expiry, it follows the trusted certificates to their end.

**Test.** `RootExpiryTest`.
