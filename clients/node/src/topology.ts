import { decodeArray, decodeBigInt, decodeInteger, decodeText } from "./decoders.js";
import type { Reply } from "./resp.js";

const SLOT_COUNT = 16384;
export const SHARD_ID_LIMIT = SLOT_COUNT * (2 * SLOT_COUNT - 1);

/** The parent of a root, and the shard of a key whose pool is unknown. */
export const NO_SHARD = -1;

/** Returns the bytes of the hash tag, or of the whole key if it has none, as Latin-1 text. */
export function getHashTag(key: string | Buffer): string {
  const isAscii = typeof key === "string" && Buffer.byteLength(key) === key.length;
  const text = isAscii ? key : Buffer.from(key).toString("latin1");
  const start = text.indexOf("{") + 1;
  const end = text.indexOf("}", start);
  return start > 0 && end > start ? text.slice(start, end) : text;
}

/** CRC-16/XMODEM, as in Redis Cluster. */
export function computeSlot(hashTag: string): number {
  let crc = 0;
  for (let index = 0; index < hashTag.length; index++) {
    crc ^= hashTag.charCodeAt(index) << 8;
    for (let bit = 0; bit < 8; bit++) crc = (crc << 1) ^ (crc & 0x8000 ? 0x1021 : 0);
  }
  return crc & (SLOT_COUNT - 1);
}

/** A root's descendants form a binary heap, in which node n has the ID `rootId + 16384 * (n - 1)`. */
export function getParentId(shardId: number): number {
  const node = Math.floor(shardId / SLOT_COUNT) + 1;
  return node <= 1 ? NO_SHARD : (shardId % SLOT_COUNT) + SLOT_COUNT * ((node >> 1) - 1);
}

export function listAncestorIds(shardId: number): number[] {
  const parentId = getParentId(shardId);
  return parentId === NO_SHARD ? [] : [parentId, ...listAncestorIds(parentId)];
}

/** The cluster that the first router named. Pools and splits are only added, so it can be incomplete but never wrong. */
export class Topology {
  clusterId = 0n;
  /** The summary of a session that begins now. */
  startSummary = 1n;
  private hasPools = false;
  private rootCount = 0;
  private readonly pools = new Map<string, { firstShardId: number; shardCount: number }>();
  private readonly splitShardIds = new Set<number>();

  /** Reads the reply to MULTIPLEX. Throws for another cluster, in which the sessions' sequences are invalid. */
  readHandshake(reply: Reply): void {
    const [idReply, shardCount, namedPools] = decodeArray(reply);
    const clusterId = decodeBigInt(idReply);
    if (this.rootCount > 0 && clusterId !== this.clusterId) {
      throw new Error(`the router has clusterId=${clusterId}, expected clusterId=${this.clusterId}`);
    }
    this.clusterId = clusterId;
    this.hasPools = ((clusterId >> 48n) & 0x7fffn) > SLOT_COUNT;
    this.addPool("default", decodeInteger(shardCount));
    this.readPools(namedPools);
  }

  readPools(namedPools: Reply | undefined): void {
    for (const [name, shardCount] of decodeArray(namedPools).map(decodeArray)) {
      this.addPool(decodeText(name), decodeInteger(shardCount));
    }
  }

  raiseStartSummary(summary: bigint): void {
    if (summary > this.startSummary) this.startSummary = summary;
  }

  addShard(shardId: number): void {
    for (const ancestorId of listAncestorIds(shardId)) this.splitShardIds.add(ancestorId);
  }

  isSplit(shardId: number): boolean {
    return this.splitShardIds.has(shardId);
  }

  /** Returns the smallest known shard that contains `hashTag`. `otherSplitIds` are the splits that only one session knows. */
  findShardId(hashTag: string, otherSplitIds?: ReadonlySet<number>): number {
    const nameEnd = this.hasPools && hashTag.startsWith("@") ? hashTag.indexOf(":") : -1;
    const pool = this.pools.get(nameEnd < 0 ? "default" : hashTag.slice(1, nameEnd));
    if (!pool) return NO_SHARD;
    const slot = computeSlot(hashTag);
    const rootIndex = Math.floor(((slot + 1) * pool.shardCount - 1) / SLOT_COUNT);
    const rootId = pool.firstShardId + rootIndex;
    let firstSlot = Math.floor((rootIndex * SLOT_COUNT) / pool.shardCount);
    let endSlot = Math.floor(((rootIndex + 1) * SLOT_COUNT) / pool.shardCount);
    let shardId = rootId;
    let node = 1;
    while (this.isSplit(shardId) || otherSplitIds?.has(shardId)) {
      const middleSlot = (firstSlot + endSlot + 1) >> 1;
      if (slot < middleSlot) endSlot = middleSlot;
      else firstSlot = middleSlot;
      node = 2 * node + (slot < middleSlot ? 0 : 1);
      shardId = rootId + SLOT_COUNT * (node - 1);
    }
    return shardId;
  }

  private addPool(name: string, shardCount: number): void {
    if (this.pools.has(name)) return;
    this.pools.set(name, { firstShardId: this.rootCount, shardCount });
    this.rootCount += shardCount;
  }
}
