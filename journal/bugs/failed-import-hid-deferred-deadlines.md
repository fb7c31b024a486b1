# A failed import did not say that its keys do not expire

**Found by** an independent model tester of the operator's tools.

**Cause.** An import from a file activates the deadlines at its end, because a later line may extend one. After a failure, only the manual said so.

**Fix.** The failure names that state. A scan that activates the deadlines was rejected: it would expire keys whose unread lines extend them.

**Test.** `TransferFaultTest.failedImportSaysThatItsKeysDoNotExpire`.
