# A suspended client's administrative command ran again

A model's review of the journal listed it. After 256 later changes, a repeated `balancer on` undid a later `balancer off`.

**Cause.** The request log is bounded, and a request without a record counted as new.

**Fix.** Before its first attempt, the client gets the log's next sequence, and then sends it with each attempt. The coordinator refuses a request
without a record if 256 records have later sequences. No clock is involved. A move that leaves the history of moves enters the request log.

**Cost.** One more round trip for each command that changes something. A command that waits unrecorded during 256 others fails too, and must be
repeated. The two fields are skippable, so the client and the coordinator both need this release.

**Test.** `ConcurrentCommandTest.repeatedSettingKeepsLaterSettingAfterManyCommands`.
