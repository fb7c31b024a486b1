// Runs the cases of clients/testdata, which the other clients run too.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { type Command, connectToCluster, createCommand, decoders, Transaction } from "../src/index.js";
import { encodeToken, foldSequence, parseToken } from "../src/token.js";
import { getHashTag, Topology } from "../src/topology.js";
import { CLUSTER_ID_WITH_POOLS, startFakeRouter } from "./fake-router.js";

function readTestData(fileName: string): string {
  return readFileSync(new URL(`../../../testdata/${fileName}`, import.meta.url), "utf8");
}

function buildCommand([name = "", ...operands]: string[]): Command<unknown> {
  if (name !== "TXN") return createCommand(decoders.decodeText, name, ...operands);
  const transaction = new Transaction();
  while (operands.length > 0) transaction.addCommand(buildCommand(operands.splice(0, 2)));
  return transaction.buildCommand();
}

function parseEntries(text: string): Map<number, bigint> {
  return new Map([...text.matchAll(/(\d+)=(\d+)/g)].map(([, id, sequence = ""]) => [Number(id), BigInt(sequence)]));
}

async function runScenario(context: TestContext, lines: string[]): Promise<void> {
  const router = await startFakeRouter(context);
  const client = await connectToCluster({
    routers: [router.address],
    callTimeoutMillis: 120_000,
    routerTimeoutMillis: 120_000,
  });
  context.after(() => client.close());
  let session = client.createSession();
  const outcomes = new Map<string, Promise<unknown>>();
  const attempts = new Map<string, { callId?: string; requestId?: string }>();
  for (const line of lines) {
    const [action, name = "", ...operands] = line.replaceAll("|", "\r\n").split(" ");
    const [first = "", second = "", third = ""] = operands;
    const attempt = attempts.get(name);
    const envelope = `:${attempt?.callId}\r\n:${first}\r\n`;
    if (action === "start") {
      const command = buildCommand(operands.slice(1));
      const result = session.executeCommand(first === "-" ? command : command.withRequestId(first));
      outcomes.set(
        name,
        result.catch((error) => `${error.name} ${error.errorCode}`),
      );
    } else if (action === "receive") {
      const [callId, sequence, fresh, requestId] = await router.receiveCall();
      const idChange = requestId === attempt?.requestId ? "same" : "new";
      assert.deepEqual([sequence, fresh, requestId ? idChange : "none"], operands, line);
      attempts.set(name, { callId, requestId });
    } else if (action === "participant") {
      const numbers = [attempt?.callId ?? "", ...operands].map((text) => `$${text.length}\r\n${text}\r\n`);
      router.sendText(`>2\r\n$12\r\nparticipants\r\n*3\r\n${numbers.join("")}`);
    } else if (action === "reply") router.sendText(`*3\r\n${envelope}${operands.slice(1).join(" ")}`);
    else if (action === "fragment") router.sendText(`>4\r\n${envelope}:${second}\r\n$${third.length}\r\n${third}\r\n`);
    else if (action === "push") router.sendText(name);
    else if (action === "disconnect") router.disconnectClient();
    else if (action === "import") session = client.resumeSession(name);
    else if (action === "resume")
      session = client.resumeSession(encodeToken(CLUSTER_ID_WITH_POOLS, parseEntries(line)));
    else if (action === "entries") {
      assert.deepEqual(parseToken(CLUSTER_ID_WITH_POOLS, session.exportToken()), parseEntries(line), line);
    } else if (action === "expect") assert.equal(await outcomes.get(name), operands.join(" "), line);
    else assert.match(line, /^(node|token) /);
  }
}

for (const scenario of readTestData("call-scenarios.txt").split("\nscenario ").slice(1)) {
  const text = scenario.replace(/(-?)\b([ef])(\d+)/g, (_, sign, kind, value) => {
    const sequence = foldSequence(BigInt(value), kind === "f");
    return String(sign ? -3n - sequence : sequence);
  });
  const [title, ...lines] = text.trim().split("\n");
  test(title, { timeout: 120_000 }, (context) => runScenario(context, lines));
}

const vectors: {
  clusterId: string;
  childIds: number[];
  shardIdsByKey: Record<string, number>;
  tokens: { entries: string; text: string }[];
} = JSON.parse(readTestData("vectors.json"));

test("keys have the same shards as in the router", () => {
  const topology = new Topology();
  topology.readHandshake([vectors.clusterId, "3", [[Buffer.from("eu"), "5"]]]);
  for (const shardId of vectors.childIds) topology.addShard(shardId);
  for (const [key, shardId] of Object.entries(vectors.shardIdsByKey)) {
    assert.equal(topology.findShardId(getHashTag(key)), shardId, key);
  }
});

test("tokens have the same text as in the router", () => {
  const clusterId = BigInt(vectors.clusterId);
  for (const { entries, text } of vectors.tokens) {
    assert.equal(encodeToken(clusterId, parseEntries(entries)), text);
    assert.equal(encodeToken(clusterId, parseToken(clusterId, text)), text);
    assert.throws(() => parseToken(clusterId + 1n, text), /BADTOKEN .* expected clusterId/);
    assert.throws(() => parseToken(clusterId, `B${text.slice(1)}`), /BADTOKEN .* checksum/);
  }
});
