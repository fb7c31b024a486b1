# The certificate alert ended when the certificate expired

**Found by** an independent model tester of access control and monitoring.

**Symptom.** `ShardgateCertificateExpiring` was resolved at the first scrape after the expiry.

**Cause.** The handshake of each scrape then fails, so the series becomes stale.

**Fix.** The rule also fires while it was firing and its target is down. `last_over_time` would end after its window, and would go on for a target that was removed on purpose. The summary no longer has the remaining time, which is unknown then. A Prometheus server that is down for over five minutes forgets the alert; `ShardgateProcessDown` remains.

**Test.** `CertificateAlertTest`.
