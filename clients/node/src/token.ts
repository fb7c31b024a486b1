// A token is base64url of: format version (1 byte), cluster ID (8), two varints for each entry, CRC32C (4).
// An exact entry is written as an open-ended one whose shard ID has a redundant last byte.
import { NotAppliedError } from "./errors.js";
import { listAncestorIds, SHARD_ID_LIMIT } from "./topology.js";

export const NO_SEQUENCE = -1n;

/** A forced recovery continues at least this far above each lost write. */
const MIN_RECOVERY_GAP = 1n << 22n;

/** The high byte of an open-ended folded sequence. It makes a read fresh, and its shard refuses it after any later forced recovery. */
const FOLDED_PREFIX = 0x51n << 56n;

/** The high byte of an exact folded sequence. It makes a read fresh, and its shard refuses it only if that sequence is lost. */
const EXACT_PREFIX = 0x52n << 56n;

export function isExact(sequence: bigint): boolean {
  return sequence >> 56n === EXACT_PREFIX >> 56n;
}

export function unfoldSequence(sequence: bigint): bigint {
  return sequence >> 56n === FOLDED_PREFIX >> 56n || isExact(sequence) ? BigInt.asUintN(56, sequence) : sequence;
}

/** Returns an entry that a router has folded unchanged. */
export function foldSequence(sequence: bigint, isOpenEnded = true): bigint {
  return sequence >> 56n === 0n ? (isOpenEnded ? FOLDED_PREFIX : EXACT_PREFIX) + sequence : sequence;
}

/** Returns the open-ended form of an exact entry, which earlier releases understand, and any other entry unchanged. */
export function widenIfExact(sequence: bigint): bigint {
  return isExact(sequence) ? foldSequence(unfoldSequence(sequence)) : sequence;
}

/** Returns whether a forced recovery may have lost the lower of two sequences of a shard, and issued the higher. */
export function maySpanRecovery(first: bigint, second: bigint): boolean {
  return first - second >= MIN_RECOVERY_GAP || second - first >= MIN_RECOVERY_GAP;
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
    const bytes = sequence === NO_SEQUENCE ? [] : encodeEntry(shardId, sequence);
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
    const entryOffset = offset;
    const shardId = readVarint();
    const isPadded = offset > entryOffset + 1 && token[offset - 1] === 0;
    requireToken(shardId < SHARD_ID_LIMIT, `has invalid shardId=${shardId}`);
    const sequence = readVarint();
    const value = unfoldSequence(sequence);
    sequences.set(Number(shardId), isPadded && value !== sequence ? foldSequence(value, false) : sequence);
  }
  return sequences;
}

function requireToken(isValid: boolean, reason: string): void {
  if (!isValid) throw new NotAppliedError(`BADTOKEN token ${reason}`);
}

function encodeEntry(shardId: number, sequence: bigint): number[] {
  const idBytes = encodeVarint(BigInt(shardId));
  const paddedBytes = isExact(sequence) ? [...idBytes.map((byte) => byte | 0x80), 0] : idBytes;
  return [...paddedBytes, ...encodeVarint(widenIfExact(sequence))];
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
