# `SIGTERM` dropped the input in a router's socket

Found by an independent model tester of the router. A pipeline of 8,000 commands had reached the router's kernel before the signal, and got 7,606 replies.

**Cause.** The input ended after `--request-timeout`, even while the router had paused reading. It also ended when a read stopped exactly between two commands, because the connection then seemed idle.

**Fix.** After that time, the input ends once the socket is empty, or one more receive buffer has been read. A connection with unread input is not idle.

**Cost.** A router's exit can take as long as one receive buffer of commands.

**Test.** `ServerMemoryTest.drainAnswersTheInputThatWaitsInTheSocket`.
