// Runs the cases of clients/testdata, which the other clients run too.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { connectToCluster, createCommand, decoders } from "../src/index.js";
import { encodeToken, parseToken } from "../src/token.js";
import { getHashTag, Topology } from "../src/topology.js";
import { startFakeRouter } from "./fake-router.js";

function readTestData(fileName: string): string {
  return readFileSync(new URL(`../../../testdata/${fileName}`, import.meta.url), "utf8");
}

async function runScenario(context: TestContext, lines: string[]): Promise<void> {
  const router = await startFakeRouter(context);
  const client = await connectToCluster({
    routers: [router.address],
    callTimeoutMillis: 120_000,
    routerTimeoutMillis: 120_000,
  });
  context.after(() => client.close());
  const session = client.createSession();
  const outcomes = new Map<string, Promise<string>>();
  const attempts = new Map<string, { callId?: string; requestId?: string }>();
  for (const line of lines) {
    const [action, name = "", ...operands] = line.replaceAll("|", "\r\n").split(" ");
    const [first = "", second = "", third = ""] = operands;
    const attempt = attempts.get(name);
    const envelope = `:${attempt?.callId}\r\n:${first}\r\n`;
    if (action === "start") {
      const command = createCommand(decoders.decodeText, second, ...operands.slice(2));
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
    else assert.equal(await outcomes.get(name), operands.join(" "), line);
  }
}

for (const scenario of readTestData("call-scenarios.txt").split("\nscenario ").slice(1)) {
  const [title, ...lines] = scenario.trim().split("\n");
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
    const pairs = [...entries.matchAll(/(\d+)=(\d+)/g)];
    assert.equal(
      encodeToken(clusterId, new Map(pairs.map(([, id, sequence = ""]) => [Number(id), BigInt(sequence)]))),
      text,
    );
    assert.equal(encodeToken(clusterId, parseToken(clusterId, text)), text);
    assert.throws(() => parseToken(clusterId + 1n, text), /BADTOKEN .* expected clusterId/);
    assert.throws(() => parseToken(clusterId, `B${text.slice(1)}`), /BADTOKEN .* checksum/);
  }
});
