import assert from "node:assert/strict";
import { EventEmitter, on } from "node:events";
import { type TestContext, test } from "node:test";
import { commands, connectToCluster } from "../src/index.js";
import { startFakeRouter } from "./fake-router.js";

const REFUSAL_COUNT = 30;
const MILLIS_PER_REFUSAL = 25_000;

/** Each call is refused only when the next one has arrived, so the connection always has a pending call. */
async function checkSpareRouterGetsCall(context: TestContext): Promise<void> {
  let nowMillis = performance.now();
  context.mock.method(performance, "now", () => nowMillis);
  const routers = [await startFakeRouter(context), await startFakeRouter(context)];
  const client = await connectToCluster({
    routers: routers.map((router) => router.address),
    connectionCount: 1,
    callTimeoutMillis: 3_600_000,
    routerTimeoutMillis: 120_000,
  });
  context.after(() => client.close());
  const events = new EventEmitter();
  const calls = on(events, "call");
  const receiveCall = async () => (await calls.next()).value as [(typeof routers)[number], string];
  routers.forEach(async (router) => {
    for (;;) events.emit("call", router, (await router.receiveCall())[0]);
  });
  void Promise.allSettled([1, 2].map(() => client.createSession().executeCommand(commands.getValue("a"))));

  let [refusingRouter, pendingCallId] = await receiveCall();
  for (let refusalCount = 0; refusalCount < REFUSAL_COUNT; refusalCount++) {
    const [router, callId] = await receiveCall();
    if (router !== refusingRouter) return;
    nowMillis += MILLIS_PER_REFUSAL;
    router.sendText(`*3\r\n:${pendingCallId}\r\n:-1\r\n-TRYAGAIN no node answered\r\n`);
    pendingCallId = callId;
  }
  assert.fail(`the spare router got no call after ${REFUSAL_COUNT} refusals`);
}

test("a busy client leaves a router that refuses every call", async (context) => {
  // Expected to fail: see docs/known-issues.md. Remove assert.rejects with the fix.
  await assert.rejects(checkSpareRouterGetsCall(context), /the spare router got no call/);
});
