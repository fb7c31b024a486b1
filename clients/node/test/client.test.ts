import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { inspect } from "node:util";
import { createCommandFromList } from "../src/command.js";
import { type ClientSettings, commands, connectToCluster, decoders, Transaction } from "../src/index.js";
import { SessionEntries } from "../src/session-entries.js";
import { encodeToken, foldSequence, NO_SEQUENCE, parseToken } from "../src/token.js";
import { startFakeRouter } from "./fake-router.js";

async function connectClient(context: TestContext, settings: ClientSettings) {
  const client = await connectToCluster({ callTimeoutMillis: 120_000, routerTimeoutMillis: 120_000, ...settings });
  context.after(() => client.close());
  return client;
}

test("connecting fails only if every router refuses the password", async (context) => {
  const credentials = ["game old", "game old", "game old", "game new"];
  const routers = await Promise.all(credentials.map(async (text) => (await startFakeRouter(context, text)).address));
  const settings = { routers, connectionCount: 1, user: "game" };
  await connectClient(context, { ...settings, password: "new" });
  await assert.rejects(connectClient(context, { ...settings, password: "other" }), { errorCode: "WRONGPASS" });
});

test("a logged session does not show the password", async (context) => {
  const { address } = await startFakeRouter(context);
  const client = await connectClient(context, { routers: [address], user: "game", password: "secret" });
  assert.doesNotMatch(inspect([client, client.createSession()], { depth: null }), /secret/);
});

test("a write leaves a silent router with its request ID", async (context) => {
  const routers = [await startFakeRouter(context), await startFakeRouter(context)];
  const client = await connectClient(context, {
    routers: routers.map((router) => router.address),
    routerTimeoutMillis: 500,
  });
  const result = client.createSession().executeCommand(commands.setValue("a", "x"));
  const [requestId, otherRequestId] = await Promise.all(routers.map(async (router) => (await router.receiveCall())[3]));
  assert.equal(otherRequestId, requestId);
  client.close();
  await assert.rejects(result, { name: "OutcomeUnknownError", errorCode: "CLOSED", requestId });
});

test("a refusing router is left although it always has a pending call", { timeout: 30_000 }, async (context) => {
  const routers = [await startFakeRouter(context), await startFakeRouter(context)];
  const client = await connectClient(context, {
    routers: routers.map((router) => router.address),
    connectionCount: 1,
    routerTimeoutMillis: 2000,
  });
  const session = client.createSession();
  session.executeCommand(commands.setValue("a", "unanswered")).catch(() => {});
  const firstCalls = routers.map(async (router) => ({ router, call: await router.receiveCall() }));
  const { router: isolated } = await Promise.race(firstCalls);
  session.executeCommand(commands.setValue("a", "refused")).catch(() => {});
  (async () => {
    for (;;) isolated.sendText(`*3\r\n:${(await isolated.receiveCall())[0]}\r\n:-1\r\n-TRYAGAIN no primary\r\n`);
  })();
  const arrivals = await Promise.all(firstCalls);
  assert.deepEqual(arrivals.map(({ call }) => call.at(-1)).sort(), ["refused", "unanswered"]);
});

test("calls end at the in-flight limit, at their deadline and after close", async (context) => {
  const router = await startFakeRouter(context);
  const client = await connectClient(context, { routers: [router.address], maxInFlightCount: 1 });
  const executeWrite = () => client.createSession().executeCommand(commands.setValue("a", "x"));
  const result = executeWrite();
  const requestId = (await router.receiveCall())[3];
  await assert.rejects(executeWrite(), { name: "NotAppliedError", errorCode: "OVERLOADED" });
  context.mock.method(performance, "now", () => 1e12);
  await assert.rejects(result, { name: "OutcomeUnknownError", errorCode: "TIMEOUT", requestId });
  client.close();
  await assert.rejects(executeWrite(), { name: "NotAppliedError", errorCode: "CLOSED" });
});

test("the repetition of a refused call lets the event loop run", async (context) => {
  const client = await connectClient(context, {
    routers: [(await startFakeRouter(context)).address],
    maxInFlightCount: 1,
  });
  const executeWrite = () =>
    client
      .createSession()
      .executeCommand(commands.setValue("a", "x"))
      .catch((error) => error.errorCode);
  executeWrite();
  for (const expectedCode of ["OVERLOADED", "CLOSED"]) {
    let hasTimerFired = false;
    setTimeout(() => {
      hasTimerFired = true;
    }, 1);
    for (let index = 0; index < 1000 && !hasTimerFired; index++) assert.equal(await executeWrite(), expectedCode);
    assert.ok(hasTimerFired, expectedCode);
    client.close();
  }
});

test("a write with too many arguments is not sent", async (context) => {
  const { address } = await startFakeRouter(context);
  const client = await connectClient(context, { routers: [address], callTimeoutMillis: 10_000 });
  const command = createCommandFromList(decoders.decodeInteger, "DEL", Array(2 ** 20 - 6).fill("a"));
  await assert.rejects(client.createSession().executeCommand(command), {
    name: "NotAppliedError",
    errorCode: "TOOLARGE",
  });
});

test("a child's entry is dropped only together with its parent's", () => {
  const entries = new SessionEntries(
    new Map([
      [16384, 9n],
      [0, 5n],
    ]),
  );
  entries.beginCall();
  for (let shardId = 1; shardId < 64; shardId++) entries.raiseEntry(shardId, 1n, NO_SEQUENCE, 0);
  entries.endCall();
  assert.equal(entries.getSequence(16384), foldSequence(5n));
  assert.equal(parseToken(1n, encodeToken(1n, new Map([[0, 5n]]).set(16384, NO_SEQUENCE))).size, 0);
});

test("bad input gets an error that names the cause", async () => {
  await assert.rejects(connectToCluster({ routers: [] }), /non-empty/);
  await assert.rejects(connectToCluster({ routers: ["no-port"] }), /router=no-port/);
  assert.throws(() => commands.setValue("a", "\ud800"), /unpaired surrogate/);
  assert.throws(() => commands.setValue("a", Number.NaN), /argument=NaN/);
  assert.throws(() => commands.incrementValue("a", 2 ** 53), /below 2\^53/);
  assert.throws(() => commands.scanKeys("*{p1}", "0", 10), /hash tag/);
  assert.throws(() => commands.setValue("a", "x").withRequestId(""), /1 to 128 bytes/);
  assert.throws(() => new Transaction().buildCommand(), /at least one step/);
  assert.throws(() => new Transaction().addCommand(commands.setValue("a", "x").withRequestId("id")), /requestId=id/);
});
