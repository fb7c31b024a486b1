// Usage: node purchase.js HOST PORT HASH_TAG. Prints the results of a purchase, its retry and a read, as JSON.
import { Redis } from "ioredis";

const [host, port, hashTag] = process.argv.slice(2);
const profileKey = `{${hashTag}}:profile`;
const inventoryKey = `{${hashTag}}:inventory`;
const redis = new Redis({ host, port: Number(port) });

/** @returns {Promise<[string, unknown]>} the new token and the reply */
function buySword() {
  const guard = ["REQUIRE", profileKey, "gold", "GE", 100];
  const payment = ["HINCRBY", profileKey, "gold", -100];
  const delivery = ["HINCRBY", inventoryKey, "sword", 1];
  const steps = [guard, payment, delivery].flatMap((step) => [step.length, ...step]);
  return redis.call("SESSION", "NEW", "REQID", "order-1", "TXN", ...steps);
}

await redis.hset(profileKey, "gold", 500);
const [token, purchase] = await buySword();
const [, retry] = await buySword();
const [, gold] = await redis.call("SESSION", token, "HGET", profileKey, "gold");
const transaction = await redis.multi().hincrby(profileKey, "gold", 1).hgetall(inventoryKey).exec();
console.log(JSON.stringify({ purchase, retry, gold, transaction }));
await redis.quit();
