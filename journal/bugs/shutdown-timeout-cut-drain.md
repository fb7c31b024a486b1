# The shutdown timeout cut a router's drain

**Found by** CI, on a host without spare CPU.

**Symptom.** After `SIGTERM`, a pipeline got 1,894 of its 2,000 replies, and the router ended with `shutdown took more than 30 s`. A stock client would resend that whole pipeline.

**Cause.** A router drains for up to 10 minutes while its connections make progress, but the timer that ends a hanging shutdown gave every process 30 s.

**Fix.** A router's timer adds the time of its drain.

**Cost.** A router whose shutdown hangs ends itself after 10.5 minutes instead of 30 s. The systemd unit kills it after 60 s in either case.

**Test.** `SlowPipelineTest.terminatedRouterAnswersTheCommandsThatItHasReceived`, whose new second case needs at least 36 s.
