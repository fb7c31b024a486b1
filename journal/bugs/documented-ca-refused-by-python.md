# Python 3.13 refused the documented private CA

**Found by** an independent model tester of the client libraries.

**Symptom.** `CERTIFICATE_VERIFY_FAILED: CA cert does not include key usage extension`.

**Cause.** The documented command omitted `keyUsage`, which the default context now requires.

**Fix.** The command adds it. An existing CA certificate must be issued again, with the same key.

**Cost.** None.

**Test.** `test_the_documented_certificates_pass_strict_verification`.
