# A signal handler deadlocked the blocking Python client

**Found by** an independent model tester of the client libraries.

**Symptom.** A `SIGTERM` handler that saved a profile hung 2 of 30 processes.

**Cause.** The interrupted thread held a lock that the handler's call needed.

**Fix.** Operations pass through a reentrant queue, and whoever stops the client starts the remaining ones. A reentrant lock alone is not enough: if the handler closes the client, the interrupted call is
scheduled on a closed loop. A call on the I/O thread itself now raises an error.

**Cost.** `close` polls for the end of the I/O thread each millisecond.

**Test.** `test_a_signal_handler_may_use_and_close_the_blocking_client_during_a_call`.
