// A token is base64url of: format version (1 byte), cluster ID (8), two varints for each entry, CRC32C (4).
// An exact entry is written as an open-ended one whose shard ID has a redundant last byte. The shard ID of an unfolded
// entry has that byte too. Without it, the entry is from an earlier client, and is read as an exact one.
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
function widenIfExact(sequence: bigint): bigint {
  return isExact(sequence) ? foldSequence(unfoldSequence(sequence)) : sequence;
}

/** Returns whether a forced recovery may have lost the lower of two sequences of a shard, and issued the higher. */
export function maySpanRecovery(first: bigint, second: bigint): boolean {
  return first - second >= MIN_RECOVERY_GAP || second - first >= MIN_RECOVERY_GAP;
}

/**
 * The shard ID of a session's summary: a time before which no forced recovery has lost a write of the session. From the first
 * eviction on, it has EVICTION_PREFIX, and stands for each missing entry.
 */
export const SUMMARY_ID = SHARD_ID_LIMIT - 1;
const EVICTION_PREFIX = 0x50n << 56n;

/** A token omits this summary. */
export const INITIAL_SUMMARY = 1n;

/** The summary of a session that has seen a write of unknown time in an unknown shard. */
export const UNKNOWN_SHARDS_SUMMARY = EVICTION_PREFIX;

export function hasEvicted(summary: bigint): boolean {
  return summary >= EVICTION_PREFIX;
}

export function markEviction(summary: bigint): bigint {
  return EVICTION_PREFIX + BigInt.asUintN(56, summary);
}

export function mergeSummaries(first: bigint, second: bigint): bigint {
  if (first === second) return first;
  const earlier = markEviction(first) < markEviction(second) ? first : second;
  return hasEvicted(first) || hasEvicted(second) ? markEviction(earlier) : earlier;
}

const FORMAT_VERSION = 1;
const MAX_TEXT_LENGTH = 512;
const HEADER_BYTES = 9;
const CHECKSUM_BYTES = 4;
const MAX_SUMMARY_BYTES = 14;
const MAX_ENTRY_BYTES = (MAX_TEXT_LENGTH / 4) * 3 - HEADER_BYTES - MAX_SUMMARY_BYTES - CHECKSUM_BYTES;

/** Keeps the last `sequences` that fit. A shard that is omitted or has NO_SEQUENCE also removes its ancestors. */
export function encodeToken(clusterId: bigint, sequences: Map<number, bigint>): string {
  const encodedEntries = new Map<number, number[]>();
  const omittedIds: number[] = [];
  let byteCount = 0;
  for (const [shardId, sequence] of [...sequences].reverse()) {
    if (shardId === SUMMARY_ID) continue;
    const bytes = sequence === NO_SEQUENCE ? [] : encodeEntry(shardId, sequence);
    byteCount += bytes.length;
    if (bytes.length > 0 && byteCount <= MAX_ENTRY_BYTES) encodedEntries.set(shardId, bytes);
    else omittedIds.push(shardId);
  }
  for (const ancestorId of omittedIds.flatMap(listAncestorIds)) encodedEntries.delete(ancestorId);
  let summary = sequences.get(SUMMARY_ID) ?? INITIAL_SUMMARY;
  if (byteCount > MAX_ENTRY_BYTES) summary = markEviction(summary);
  const summaryBytes = summary === INITIAL_SUMMARY ? [] : [BigInt(SUMMARY_ID), summary].flatMap(encodeVarint);
  const entryBytes = [...summaryBytes, ...[...encodedEntries.values()].reverse().flat()];
  const token = Buffer.alloc(HEADER_BYTES + entryBytes.length + CHECKSUM_BYTES);
  token.writeUInt8(FORMAT_VERSION);
  token.writeBigInt64BE(clusterId, 1);
  token.set(entryBytes, HEADER_BYTES);
  token.writeInt32BE(computeChecksum(token), token.length - CHECKSUM_BYTES);
  return token.toString("base64url");
}

/** Returns the summary, if any, and the sequence of each shard, oldest first. */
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
  const writtenSequences = new Map<number, bigint>();
  const paddedIds = new Set<number>();
  while (offset < end) {
    const entryOffset = offset;
    const shardId = readVarint();
    if (offset > entryOffset + 1 && token[offset - 1] === 0) paddedIds.add(Number(shardId));
    requireToken(shardId < SHARD_ID_LIMIT, `has invalid shardId=${shardId}`);
    writtenSequences.set(Number(shardId), readVarint());
  }
  for (const [shardId, sequence] of writtenSequences) {
    const isFolded = sequence >= EVICTION_PREFIX;
    if (shardId === SUMMARY_ID || (isFolded && !paddedIds.has(shardId))) {
      // An earlier release folds the summary like any entry, which shows no eviction.
      sequences.set(shardId, shardId === SUMMARY_ID ? unfoldSequence(sequence) : sequence);
      continue;
    }
    // The entry supersedes its folded ancestors, and is at least as high as the others.
    const value = listAncestorIds(shardId)
      .map((ancestorId) => writtenSequences.get(ancestorId) ?? NO_SEQUENCE)
      .reduce((max, entry) => (entry > max && entry < EVICTION_PREFIX ? entry : max), unfoldSequence(sequence));
    sequences.set(shardId, paddedIds.has(shardId) === isFolded ? foldSequence(value, false) : value);
  }
  return sequences;
}

function requireToken(isValid: boolean, reason: string): void {
  if (!isValid) throw new NotAppliedError(`BADTOKEN token ${reason}`);
}

function encodeEntry(shardId: number, sequence: bigint): number[] {
  const idBytes = encodeVarint(BigInt(shardId));
  const paddedBytes =
    isExact(sequence) || sequence < EVICTION_PREFIX ? [...idBytes.map((byte) => byte | 0x80), 0] : idBytes;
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
