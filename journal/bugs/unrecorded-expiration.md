# `backup verify` reported expired points as missing

**Found by** the simulator, once it accepted no problem of the verifier (two seeds of 5,000).

**Symptom.** After an outage of the archive, the verifier said that points "are missing, and have not expired". That lasted until a further point expired.

**Cause.** The retention deletes points even if it cannot write the record of their expiration, because the archive may be full, and writes the record afterwards. If that failed too, the next pass found no point to delete, and ended.

**Fix.** A pass also continues if the record is older than its bound. That deletes the interrupted pass's remaining objects too.

**Test.** `ArchiveIntegrityTest.nextPassRecordsAnExpirationThatCouldNotBeWritten`.
