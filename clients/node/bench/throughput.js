// Compares the Node client with ioredis on one router; see journal/node-and-python-clients.md. Argument: host:port.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { commands, connectToCluster } from "@shardgate/client";
import { Redis } from "ioredis";

const PLAYER_COUNT = 256;
const RUN_MILLIS = 2000;
const READS_PER_WRITE = 4;
const router = process.argv[2];
const client = await connectToCluster({ routers: [router] });
const redis = new Redis(router);
const pipelinedRedis = new Redis(router, { enableAutoPipelining: true });

function createSessionDriver() {
  const session = client.createSession();
  return {
    hset: (key, field, value) => session.executeCommand(commands.setField(key, field, value)),
    hget: (key, field) => session.executeCommand(commands.getField(key, field)),
  };
}

async function runPlayer(driver, endMillis) {
  const key = `{${randomUUID()}}:profile`;
  let commandCount = 0;
  for (; performance.now() < endMillis; commandCount += 1 + READS_PER_WRITE) {
    await driver.hset(key, "gold", commandCount);
    for (let index = 0; index < READS_PER_WRITE; index++)
      assert.equal(await driver.hget(key, "gold"), `${commandCount}`);
  }
  return commandCount;
}

const drivers = { shardgate: createSessionDriver, ioredis: () => redis, "ioredis-auto": () => pipelinedRedis };
// The first run of each driver is a warm-up.
for (let runIndex = 0; runIndex < 4; runIndex++) {
  for (const [name, createDriver] of Object.entries(drivers)) {
    const [startMillis, startUsage] = [performance.now(), process.cpuUsage()];
    const players = Array.from({ length: PLAYER_COUNT }, () => runPlayer(createDriver(), startMillis + RUN_MILLIS));
    const commandCount = (await Promise.all(players)).reduce((sum, count) => sum + count);
    const rate = Math.round((1000 * commandCount) / (performance.now() - startMillis));
    const { user, system } = process.cpuUsage(startUsage);
    console.log(`${name} players=${PLAYER_COUNT} ${rate}/s ${((user + system) / commandCount).toFixed(1)} µs of CPU`);
  }
}
client.close();
redis.disconnect();
pipelinedRedis.disconnect();
