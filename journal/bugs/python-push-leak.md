# The Python client leaked one list for each trade

**Found by** an independent model tester of the client libraries.

**Symptom.** 20,000 trades left 20,000 objects.

**Cause.** The `Reader` of hiredis 3.3 leaks a list for each RESP3 push, and a trade has the push `participants`.

**Fix.** The package requires hiredis 3.4.2. For 5,000 pushes, its reader left no object, and that of 3.3.0 left 4,972.

**Cost.** None.

**Test.** None in the project: CI installs hiredis from conda-forge, whose newest version is 3.3.1.
