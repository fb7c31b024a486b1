# A write with too many arguments was resent for 10 s

**Found by** an independent model tester of the client libraries.

**Symptom.** In Node and Python, a write with 530,000 fields closed the shared connections again and again, and ended as an unknown outcome.

**Cause.** A router closes a connection after a frame of over 1,048,576 arguments, and no library checked that. Java's check of the size misses it for very short arguments.

**Fix.** All three refuse it with `TOOLARGE` before they send it.

**Cost.** None.

**Test.** `BadInputTest`, and the "too many arguments" tests of Node and Python.
