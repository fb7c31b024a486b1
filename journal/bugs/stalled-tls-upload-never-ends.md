# Over HTTPS, an upload that the server stopped reading had no timeout

Found by an independent model tester of outside libraries. Three such connections stopped the backup.

**Cause.** The library's timeout closes the connection. Without `SO_LINGER`, the JDK's TLS socket first waits for the lock of the blocked writer.

**Fix.** `AbortableTlsSockets` sets `SO_LINGER`, so the close shuts the socket down after 1 s.

**Cost.** None measured.

**Test.** `S3TlsTest.uploadThatTheServerStopsReadingEndsAtTheTimeout`.
