# The Java client abandoned a slow upload

Found by an independent model tester of the clients: a large write whose upload outlasted the router timeout never succeeded.

**Cause.** The kernel's buffers hide an upload's progress from the client, so it took the router for silent.

**Fix.** While a `CALL` keeps arriving, the router repeats the `pools` push every 250 ms. Released clients accept that push, and count it as progress.

**Tests.** `JavaClientOverloadTest.uploadOnASlowLinkIsNotTakenForSilence`, `MultiplexedOverloadTest.reportsTheProgressOfASlowUploadToAClientThatAcceptsPools`.
