// A token is base64url of: format version (1 byte), cluster ID (8), two varints for each entry, CRC32C (4).
import { NotAppliedError } from "./errors.js";
import { listAncestorIds, SHARD_ID_LIMIT } from "./topology.js";

export const NO_SEQUENCE = -1n;

/** The high byte of a folded sequence. It makes a read fresh, and its shard refuses it after a later forced recovery. */
const FOLDED_PREFIX = 0x51n << 56n;

export function unfoldSequence(sequence: bigint): bigint {
  return sequence >> 56n === FOLDED_PREFIX >> 56n ? sequence - FOLDED_PREFIX : sequence;
}

/** Returns an entry that a router has folded unchanged. */
export function foldSequence(sequence: bigint): bigint {
  return sequence >> 56n === 0n ? FOLDED_PREFIX + sequence : sequence;
}

const FORMAT_VERSION = 1;
const MAX_TEXT_LENGTH = 512;
const HEADER_BYTES = 9;
const CHECKSUM_BYTES = 4;
const MAX_ENTRY_BYTES = (MAX_TEXT_LENGTH / 4) * 3 - HEADER_BYTES - CHECKSUM_BYTES;

/** Keeps the last `sequences` that fit. A shard that is omitted or has NO_SEQUENCE also removes its ancestors. */
export function encodeToken(clusterId: bigint, sequences: Map<number, bigint>): string {
  const encodedEntries = new Map<number, number[]>();
  const omittedIds: number[] = [];
  let byteCount = 0;
  for (const [shardId, sequence] of [...sequences].reverse()) {
    const bytes = sequence === NO_SEQUENCE ? [] : [BigInt(shardId), sequence].flatMap(encodeVarint);
    byteCount += bytes.length;
    if (bytes.length > 0 && byteCount <= MAX_ENTRY_BYTES) encodedEntries.set(shardId, bytes);
    else omittedIds.push(shardId);
  }
  for (const ancestorId of omittedIds.flatMap(listAncestorIds)) encodedEntries.delete(ancestorId);
  const entryBytes = [...encodedEntries.values()].reverse().flat();
  const token = Buffer.alloc(HEADER_BYTES + entryBytes.length + CHECKSUM_BYTES);
  token.writeUInt8(FORMAT_VERSION);
  token.writeBigInt64BE(clusterId, 1);
  token.set(entryBytes, HEADER_BYTES);
  token.writeInt32BE(computeChecksum(token), token.length - CHECKSUM_BYTES);
  return token.toString("base64url");
}

/** Returns the sequence of each shard, oldest first. */
export function parseToken(clusterId: bigint, text: string): Map<number, bigint> {
  const sequences = new Map<number, bigint>();
  if (text === "NEW") return sequences;
  requireToken(text.length <= MAX_TEXT_LENGTH, `length=${text.length} exceeds limit=${MAX_TEXT_LENGTH}`);
  requireToken(/^[\w-]*$/.test(text), "is not base64url text");
  const token = Buffer.from(text, "base64url");
  const end = token.length - CHECKSUM_BYTES;
  requireToken(end >= HEADER_BYTES && token.readInt32BE(end) === computeChecksum(token), "has an invalid checksum");
  requireToken(token[0] === FORMAT_VERSION, `has unsupported formatVersion=${token[0]}`);
  const tokenClusterId = token.readBigInt64BE(1);
  requireToken(tokenClusterId === clusterId, `has clusterId=${tokenClusterId}, expected clusterId=${clusterId}`);
  let offset = HEADER_BYTES;
  const readVarint = () => {
    let value = 0n;
    for (let shift = 0n; ; shift += 7n) {
      requireToken(offset < end && shift < 63n, `has a malformed entry at offset=${offset}`);
      const byte = token.readUInt8(offset++);
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
  };
  while (offset < end) {
    const shardId = readVarint();
    requireToken(shardId < SHARD_ID_LIMIT, `has invalid shardId=${shardId}`);
    sequences.set(Number(shardId), readVarint());
  }
  return sequences;
}

function requireToken(isValid: boolean, reason: string): void {
  if (!isValid) throw new NotAppliedError(`BADTOKEN token ${reason}`);
}

function encodeVarint(value: bigint): number[] {
  return value < 0x80n ? [Number(value)] : [Number(value & 0x7fn) | 0x80, ...encodeVarint(value >> 7n)];
}

function computeChecksum(token: Buffer): number {
  let crc = -1;
  for (const byte of token.subarray(0, -CHECKSUM_BYTES)) {
    crc ^= byte;
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
  }
  return ~crc;
}
