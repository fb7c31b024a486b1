# With eager tasks, one connect error removed a Python connection for good

**Found by** an independent model tester of the client libraries.

**Symptom.** After a shortage of file descriptors, every call failed with `UNAVAILABLE`.

**Cause.** The task failed inside the connection's constructor, before the dispatcher had listed it.

**Fix.** The task yields once before it connects.

**Cost.** None.

**Test.** `test_an_eager_task_survives_an_immediate_connect_error`.
