// The Node participant of ConformanceLoad, which describes the workload.
// Arguments: the CA's certificate file, the password, the routers, this participant's name and all names.
import assert from "node:assert/strict";
import { randomBytes, randomInt } from "node:crypto";
import { readFileSync } from "node:fs";
import {
  commands,
  connectToCluster,
  createCommand,
  decoders,
  generateRequestId,
  type Session,
  Transaction,
} from "@shardgate/client";
import { claimReward } from "../examples/daily-reward.js";
import { CAPACITY, claimMail, listMail, sendMail } from "../examples/mailbox.js";
import { buyItem } from "../examples/purchase.js";
import { SessionLock } from "../examples/session-lock.js";
import { executeTrade } from "../examples/trade.js";

const HASH_TAGS = ["a", "b", "c", "d"];
const [caFile = "", password, routers = "", name = "", allNames = ""] = process.argv.slice(2);
const client = await connectToCluster({
  routers: routers.split(","),
  password,
  tls: { ca: readFileSync(caFile) },
  callTimeoutMillis: 120_000,
});

function chooseElement(elements: string[]): string {
  return elements[randomInt(elements.length)] as string;
}

async function checkCommands(session: Session): Promise<void> {
  const key = `{${name}-é}:hash`;
  const largeValue = randomBytes(1 << 20);
  await session.executeCommand(commands.setFields(key, { large: largeValue, text: "é😀" }));
  assert.deepEqual((await session.executeCommand(commands.getAllBinaryFields(key))).get("large"), largeValue);
  await assert.rejects(session.executeCommand(commands.getField(key, "large")), { errorCode: "BADREPLY" });
  await assert.rejects(session.executeCommand(commands.incrementValue(key, 1)), {
    name: "NotAppliedError",
    errorCode: "WRONGTYPE",
  });
  assert.equal(await session.executeCommand(commands.deleteFields(key, "large")), 1);
  assert.deepEqual(await session.executeCommand(commands.getFields(key, "text", "large")), ["é😀", null]);
  assert.deepEqual([...(await session.executeCommand(commands.scanFields(key, "0", 10))).entries], [["text", "é😀"]]);
  assert.deepEqual(await session.executeCommand(commands.scanKeys(`{${name}-é}:*`, "0", 10)), {
    cursor: "0",
    entries: [key],
  });
  const increment = createCommand(decoders.decodeBigInt, "hincrby", key, "count", 2n ** 62n + 1n);
  assert.equal(await session.executeCommand(increment.withRequestId("first")), 2n ** 62n + 1n);
  assert.equal(await session.executeCommand(commands.cancelRequest(key, "first")), false);
  assert.deepEqual(await session.executeCommand(commands.getStoredReply(key, increment, "first")), {
    result: 2n ** 62n + 1n,
  });
  assert.equal(await session.executeCommand(commands.cancelRequest(key, "second")), true);
  await assert.rejects(session.executeCommand(increment.withRequestId("second")), { errorCode: "REQIDREUSED" });
  assert.equal(await session.executeCommand(commands.setValueIfMissing(`${key}:lock`, "owner", 3_600_000)), true);
  assert.equal(await session.executeCommand(commands.setValueIfMissing(`${key}:lock`, "other")), false);
  assert.ok((await session.executeCommand(commands.getRemainingMillis(`${key}:lock`))) > 0);
  assert.equal(await session.executeCommand(commands.deleteKeyIfEqual(`${key}:lock`, "owner")), true);
  assert.equal(await session.executeCommand(commands.eraseTag(`${name}-é`)), 1);
}

async function checkExamples(session: Session): Promise<void> {
  const [sellerId, buyerId] = [`${name}-seller`, `${name}-buyer`];
  const listing = { listingId: "listing", sellerId, item: "sword", price: 30 };
  for (let repetition = 0; repetition < 2; repetition++) {
    assert.equal(await claimReward(session, sellerId, 100, "claim"), 100);
    assert.equal(await buyItem(session, sellerId, "sword", 60, "order"), 40);
    assert.equal(await sendMail(session, buyerId, "mail", 50), true);
    assert.equal(await claimMail(session, buyerId, "mail", 50), repetition === 0);
    assert.equal(await executeTrade(session, listing, buyerId, "trade"), true);
  }
  assert.equal(await claimReward(session, sellerId, 100, generateRequestId()), null);
  assert.equal(await buyItem(session, buyerId, "shield", 21, generateRequestId()), null);
  assert.equal(await executeTrade(session, listing, buyerId, generateRequestId()), false);
  await Promise.all(Array.from({ length: CAPACITY + 5 }, () => sendMail(session, buyerId, generateRequestId(), 1)));
  assert.equal((await listMail(session, buyerId)).size, CAPACITY);

  const [expiredLock, lock] = [new SessionLock(session, sellerId, 50), new SessionLock(session, sellerId, 3_600_000)];
  assert.equal((await expiredLock.acquireProfile())?.get("gold"), "70");
  while (!(await lock.acquireProfile()));
  assert.equal(await expiredLock.saveProfile(new Map([["gold", "0"]])), false);
  assert.equal(await expiredLock.acquireProfile(), null);
  await buyItem(session, sellerId, "shield", 10, generateRequestId());
  assert.equal(await lock.saveProfile(new Map(Object.entries({ gold: "75", level: "2" }))), true);
  assert.equal(await lock.releaseLock(), true);
  assert.deepEqual(await lock.acquireProfile(), new Map(Object.entries({ gold: "65", level: "2" })));
}

async function isRunning(): Promise<boolean> {
  return (await client.createSession().executeCommand(commands.getValue("stop"))) === null;
}

async function runWriter(session: Session): Promise<number> {
  let roundCount = 0;
  while (await isRunning()) {
    roundCount++;
    const transaction = new Transaction().requireField(
      `{${chooseElement(HASH_TAGS)}}:${name}`,
      "joint",
      "EQ",
      roundCount - 1,
    );
    for (const key of HASH_TAGS.map((hashTag) => `{${hashTag}}:${name}`)) {
      assert.equal(await session.executeCommand(commands.incrementField(key, "single", 1)), roundCount);
      assert.equal(await session.executeCommand(commands.getField(key, "single")), String(roundCount));
      transaction.addCommand(commands.incrementField(key, "joint", 1));
    }
    assert.ok((await session.executeCommand(transaction.buildCommand())).isApplied);
    await session.executeCommand(commands.setFields(`progress:${name}`, { roundCount, token: session.exportToken() }));
    const payerKey = `{${chooseElement(HASH_TAGS)}}:account`;
    const trade = new Transaction()
      .requireField(payerKey, "gold", "GE", 7)
      .addCommand(commands.incrementField(payerKey, "gold", -7))
      .addCommand(commands.incrementField(`{${chooseElement(HASH_TAGS)}}:account`, "gold", 7));
    await session.executeCommand(trade.buildCommand());
  }
  return roundCount;
}

async function checkJointCounters(session: Session, writerName: string, minCount: number): Promise<number> {
  let lastCount = minCount;
  for (const hashTag of HASH_TAGS) {
    const count = Number(await session.executeCommand(commands.getField(`{${hashTag}}:${writerName}`, "joint")));
    assert.ok(count >= lastCount, `writer=${writerName} hashTag=${hashTag}: count=${count} after count=${lastCount}`);
    lastCount = count;
  }
  return lastCount;
}

async function runReader(session: Session): Promise<void> {
  const lastCounts = new Map<string, number>();
  while (await isRunning()) {
    const writerName = chooseElement(allNames.split(","));
    lastCounts.set(writerName, await checkJointCounters(session, writerName, lastCounts.get(writerName) ?? 0));
    const progress = await client.createSession().executeCommand(commands.getAllFields(`progress:${writerName}`));
    const resumedSession = client.resumeSession(progress.get("token") ?? "NEW");
    await checkJointCounters(resumedSession, writerName, Number(progress.get("roundCount") ?? 0));
    const reads = HASH_TAGS.map((hashTag) => commands.getField(`{${hashTag}}:account`, "gold"));
    const audit = reads.reduce((transaction, read) => transaction.addCommand(read), new Transaction());
    const snapshot = await resumedSession.executeCommand(audit.buildCommand());
    assert.equal(
      reads.reduce((sum, read) => sum + Number(snapshot.getResult(read)), 0),
      100 * HASH_TAGS.length,
    );
  }
}

await checkCommands(client.createSession());
await checkExamples(client.createSession());
const [roundCount] = await Promise.all([runWriter(client.createSession()), runReader(client.createSession())]);
console.log(String(roundCount));
client.close();
