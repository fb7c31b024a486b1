// Usage: node load.js HOST PORT ioredis|node-redis. StockClientFaultTest describes the load and its output.
import { setTimeout } from "node:timers/promises";
import { Redis } from "ioredis";
import { createClient } from "redis";

const BATCH_SIZE = 20;
const [host, port, name] = process.argv.slice(2);
const isIoredis = name === "ioredis";
const url = `redis://${host}:${port}`;
const client = isIoredis ? new Redis(url) : await createClient({ url }).connect();
client.on("error", (error) => console.error(error.message));

/** @param {...string} command */
function sendCommand(...command) {
  return isIoredis ? client.call(...command) : client.sendCommand(command);
}

/**
 * @param {AsyncIterable<unknown>} pages
 * @param {(page: unknown) => string[]} listNames
 */
async function countNames(pages, listNames) {
  const names = [];
  for await (const page of pages) {
    names.push(...listNames(page));
  }
  return new Set(names).size;
}

const refusal = await sendCommand("INCR", name).catch((error) => error.message.split(" ")[0]);
const keyCount = isIoredis
  ? await countNames(client.scanStream({ match: "key:*" }), (keys) => keys)
  : await countNames(client.scanIterator({ MATCH: "key:*" }), (key) => [key]);
const fieldCount = isIoredis
  ? await countNames(client.hscanStream("hash"), (pairs) => pairs.filter((_, index) => index % 2 === 0))
  : await countNames(client.hScanIterator("hash"), (entry) => [entry.field]);

let incrementCount = 0;
for (let isStopped = false; !isStopped; ) {
  const increments = Array.from({ length: BATCH_SIZE }, (_, index) =>
    sendCommand("SESSION", "NEW", "REQID", `order-${incrementCount + index}`, "INCR", name),
  );
  try {
    [isStopped] = await Promise.all([sendCommand("EXISTS", "stop"), ...increments]);
    incrementCount += BATCH_SIZE;
  } catch (error) {
    console.error(error.message);
    await setTimeout(50);
  }
}
console.log(refusal, keyCount, fieldCount, incrementCount);
await client.quit();
