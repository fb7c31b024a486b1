# `backup restore` returned before the routers knew of the restore

Found by an independent model tester of the backup. The first command after a small restore waited for up to 4 s, and the router then closed the connection.

**Cause.** A router got the notice of its discarded cluster only when it subscribed again, after its keep-alive.

**Fix.** The coordinator sends the notice to its subscribers as soon as the new metadata is durable, and thus before the download begins. A router
without a connection to it still learns of the restore when it subscribes.

**Cost.** None.

**Test.** `ArchiveRestoreTest.clusterOfAnyGroupCountServesTheArchiveUnderANewId`.
