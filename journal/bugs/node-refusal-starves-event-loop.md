# Repeating a refused write froze a Node process

**Found by** an independent model tester of the client libraries.

**Symptom.** With one call more than `maxInFlightCount`, a caller that repeated it stopped every timer and call of its process.

**Cause.** The refusal was an already rejected promise, so the repetitions were an endless chain of microtasks.

**Fix.** A timer delivers each local refusal. The call ends at once, or refused calls would fill the limit themselves.

**Cost.** A refusal takes 1 ms.

**Test.** "the repetition of a refused call lets the event loop run" in `clients/node/test/client.test.ts`.
