# The guide's version loop accepted a write from deleted data

**Found by** an independent model tester of the clients.

**Symptom.** The loop read version 0, and then a hash that another server had just created. That server deleted it again, and the guard on version 0 held.

**Cause.** Two reads, and every absent key has version 0.

**Fix.** The example reads the version and the data in one transaction. No test runs this example.
