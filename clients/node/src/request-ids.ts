import { randomUUID } from "node:crypto";

const TIME_REFUSAL =
  /^(?:REQIDEXPIRED |ERR the request ID is too far in the future).*; generate new IDs with time=(\d{1,15})$/;

let prefixMillis = -1;
let prefix = "";

/** Returns a UUIDv7, which a shard remembers for its `--request-id-retention`. */
export function generateRequestId(unixTimeMillis = Date.now()): string {
  if (unixTimeMillis !== prefixMillis) {
    const digits = Math.floor(unixTimeMillis).toString(16).padStart(12, "0");
    prefixMillis = unixTimeMillis;
    prefix = `${digits.slice(0, 8)}-${digits.slice(8)}-7`;
  }
  return prefix + randomUUID().slice(15);
}

export function findSuggestedTime(errorText: string): number | undefined {
  const match = TIME_REFUSAL.exec(errorText);
  return match ? Number(match[1]) : undefined;
}

/** A shard's suggested time advances monotonically, so it survives a correction of the wall clock. */
export class RequestIdClock {
  private readonly offsetMillisByShard = new Map<number, number>();

  getTimeMillis(shardId: number): number {
    const offsetMillis = this.offsetMillisByShard.get(shardId);
    return offsetMillis === undefined ? Date.now() : performance.now() + offsetMillis;
  }

  adoptTime(shardId: number, suggestedMillis: number): void {
    this.offsetMillisByShard.set(shardId, suggestedMillis - performance.now());
  }
}
