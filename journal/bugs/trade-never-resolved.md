# An acknowledged trade was never applied, and its keys stayed locked

**Found by** an independent model tester of commands. A model's design review added the sum and the decide command.

**Symptom.** A trade whose participant deleted 8,000 strings of 4 KiB was acknowledged. Those keys never answered again, also after a restart.

**Cause.** A lock and an unlock each log the key's header, which has a short string's value. Only the unlock counted toward the limit of 32 MiB, so each
`TXNRESOLVE` was rolled back. Separately, a `TXNDECIDE` that exceeded a limit stored no abort record: the router dropped the intents, and another send could still commit.

**Fix.** A resolution has no limits, which also frees the keys that release 0.3.0 has locked. `TXNPREPARE` refuses if its steps and its locks together exceed the limit.
Charging only the locks would miss that sum. A decide command stores the error of an exceeded limit as its reply, and every other refusal stores an abort record.

**Cost.** A participant with more than 32 MiB of steps and headers gets `TOOLARGE`. No format or protocol change.

**Test.** `CommitTest.intentWhoseResolutionExceedsTheWriteLimitIsResolved`, `prepareIsRefusedIfItsStepsAndUnlocksTogetherExceedTheWriteLimit` and `decisionThatExceededALimitNeverCommits`.
