# A truncated S3 listing made an old point the latest

Found by an independent model tester, with a mock of a server without ListObjectsV2. `backup restore` and `changes` exited with 0 at the first page's last point.

**Cause.** Such a server answers with a page of ListObjects, which is truncated and has no continuation token. The library's paginator stops there.

**Fix.** `S3Listing` ends only at a page that is not truncated, and continues with a marker if there is no token. It fails if the names do not ascend.
Failing at once was rejected, because the archives that such servers already hold could then not be restored.

**Cost.** On such a server, one more request for each listing.

**Test.** `S3StoreTest.listingHasEveryNameOfItsRange` and `listingThatCannotBeCompletedFails`.
