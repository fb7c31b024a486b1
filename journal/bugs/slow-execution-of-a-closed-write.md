# A slow write of a closed connection overwrote a newer value

**Found by** an independent model tester of the core. One disk read of a plain `SET` of 600 KB took 1.2 s. Its client closed after 0.7 s, and another client's
acknowledged value was then replaced.

**Cause.** A primary counted no time of an execution as a stall, and never learned of the close. The newer write ran between two chunks of the older one.
A slow lookup of the request ID holds no lock either, so a small write could be overtaken too.

**Fix.** A router reports the close of a stalled plain write to its primary, which then does not log it. That report can be late or lost. So the primary also
returns a plain write to its router if it is as old as a stall, and a write that arrived later has been logged for one of its keys.

Refusing every plain write after a long step was rejected: one that always takes half a second would never complete.

**Cost.** `Ping` has a new field, which earlier releases skip. A primary keeps a table of its unlogged plain writes. A slow plain write that other writes of
its keys keep overtaking gets `TRYAGAIN` or `TIMEOUT`; with a request ID it does not.

**Tests.** `AbandonedWriteTest.dropsAWriteWithASlowExecutionOnlyAfterAStallAndAClose`, `keepsAValueThatOvertookASlowWriteOfAClosedConnection`.
