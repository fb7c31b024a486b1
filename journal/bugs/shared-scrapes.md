# One host's scrapes delayed `/ready`

**Found by** an independent model tester of the ports.

**Symptom.** With 1,200 abandoned `GET /metrics` a second, `/ready` took up to 5 s.

**Cause.** The only HTTP thread rendered the metrics once for each request.

**Fix.** Requests that arrive before a rendering has ended share it.

**Test.** `HttpServerTest.concurrentScrapesShareOneRendering`.
