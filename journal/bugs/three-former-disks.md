# Three members on replaced disks were not told which disks to use

**Found by** a random simulator run (seed 60006417 at cc23c3ce).

**Symptom.** Each member in turn started without its volume, and was rebuilt in the empty mount point. Then all three volumes returned. The group
stayed down, and each refusal said only that no other member had confirmed the list.

**Cause.** Refusing the three disks is right, because the later writes are on their replacements. But the refusal named the listed disk only while
another member had joined, which none could.

**Fix.** The refusal names the listed disk unless the directory's own list has changed that position later than the metadata's. Only that shows that
the metadata may be the older one.

**Cost.** None. No admission has changed.

**Test.** `IdentityTest.threeFormerDisksAreToldWhichDisksHaveReplacedThem`, which replaces the pinned seed.
