# `IoErrorTest` failed on a loaded machine

**Found by** a full test run. With eight processes on four cores, its case `INSTALL_COPY` then failed 5 of 28 times.

**Symptom.** The files that the trace yields differed from the real ones, only in the size of `reserve`.

**Cause.** A slow run lasts until the capacity monitor allocates the reserve. The preloaded library does not trace `posix_fallocate`.

**Fix.** The comparison ignores the size of a reserve that holds only zeros. The product was not at fault.

**Test.** `IoErrorTest.runInWhichTheReserveGrowsHasAValidTrace`.
