# A bucket with an Object Lock retention refused the backup

Found by an independent model tester, with a mock. `backup start` failed with the server's 400.

**Cause.** Amazon S3 requires a checksum in each write to such a bucket, and the store had turned the library's checksums off, because many servers lack trailers.

**Fix.** Each write has `Content-MD5`, which needs no trailer.

**Cost.** One MD5 of each object.

**Test.** `S3StoreTest.writeHasTheChecksumThatALockedBucketRequires`.
