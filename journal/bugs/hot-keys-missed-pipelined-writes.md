# `hot-keys` missed tags whose writes were pipelined

**Found by** an independent model tester of access control and monitoring.

**Symptom.** Of 20 tags with 96 writes/s each, 12 were absent or below 15, and the others had up to 302.

**Cause.** The router sampled one request in 32, and a request can be a batch of many commands.

**Fix.** It samples one command in 32, also inside a batch, and counts it under that command's own key and kind.

**Test.** `DiagnosisUnderLoadTest`.
