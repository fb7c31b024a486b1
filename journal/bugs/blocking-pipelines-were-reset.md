# Blocking pipelines were reset instead of getting `TOOLARGE`

Found by an independent model tester of the router. Four clients each wrote a pipeline of 92 MiB before they read. Two were reset while they sent.

**Cause.** Only one connection's bytes were compared with the pipeline limit. When all together filled the pool, the router stopped reading, and then evicted the clients for neither reading nor sending.

**Fix.** The eviction of a blocked connection that holds mostly queued input refuses its remaining commands, which frees that input.

**Cost.** None.

**Test.** `ConnectionLifetimeTest.refusesTheRestOfABlockingPipelineWhoseMemoryAnotherClientWaitsFor`.
