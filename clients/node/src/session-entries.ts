import {
  foldSequence,
  hasEvicted,
  INITIAL_SUMMARY,
  isExact,
  markEviction,
  maySpanRecovery,
  mergeSummaries,
  NO_SEQUENCE,
  SUMMARY_ID,
  UNKNOWN_SHARDS_SUMMARY,
  unfoldSequence,
} from "./token.js";
import { getParentId, listAncestorIds, NO_SHARD } from "./topology.js";

const MAX_IDLE_ENTRY_COUNT = 64;

interface Entry {
  sequence: bigint;
  isValid: boolean;
  /** While it is invalid, calls carry it as a folded sequence, because it may precede a transaction or a duplicate. */
  isFolded: boolean;
  /** The entry is folded, and the session may have seen a write whose sequence it lacks. */
  isOpenEnded?: boolean;
}

function createOpenEndedEntry(sequence: bigint): Entry {
  return { sequence, isValid: false, isFolded: true, isOpenEnded: true };
}

/**
 * A valid entry covers everything that the session has seen of its shard. A missing or invalid entry makes a read fresh.
 * A late reply could restore an older sequence, so entries are evicted only while no call is in flight, and an invalid
 * entry becomes valid only through a call that began after the invalidation. A child inherits its nearest ancestor's entry.
 * The summary stands for the evicted entries.
 */
export class SessionEntries {
  /** Least recently raised first. */
  private readonly entries = new Map<number, Entry>();
  private inFlightCount = 0;
  private invalidationCount = 0;
  /** The invalidationCount after the last invalidateOtherEntries, which also covers the entries that were missing. */
  private lastDropCount = 0;
  /** The last lastDropCount that has made the entries open-ended. */
  private lastWideningCount = 0;
  /** NO_SEQUENCE until the first reply with a sequence. */
  private summary: bigint;

  /** The splits that the imported token shows. They apply to no other session, because a token may be forged. */
  readonly importedSplitIds = new Set<number>();

  constructor(sequences = new Map<number, bigint>()) {
    for (const [shardId, encodedSequence] of sequences) {
      if (shardId === SUMMARY_ID) continue;
      const sequence = unfoldSequence(encodedSequence);
      const isFolded = sequence !== encodedSequence;
      for (const ancestorId of listAncestorIds(shardId)) this.importedSplitIds.add(ancestorId);
      this.entries.set(shardId, {
        sequence,
        isValid: !isFolded,
        isFolded,
        isOpenEnded: isFolded && !isExact(encodedSequence),
      });
    }
    const summary = sequences.get(SUMMARY_ID) ?? INITIAL_SUMMARY;
    this.summary = this.entries.size > 0 || hasEvicted(summary) ? summary : NO_SEQUENCE;
  }

  /** Returns the value to pass to raiseEntry with the call's reply. */
  beginCall(): number {
    this.inFlightCount++;
    return this.invalidationCount;
  }

  endCall(): void {
    if (--this.inFlightCount > 0 || this.entries.size <= MAX_IDLE_ENTRY_COUNT) return;
    for (const shardId of [...this.entries.keys()].slice(0, -MAX_IDLE_ENTRY_COUNT)) {
      if (this.entries.get(shardId)?.sequence !== NO_SEQUENCE) this.summary = markEviction(this.getSummary());
      this.entries.delete(shardId);
      for (const ancestorId of listAncestorIds(shardId)) {
        const ancestor = this.entries.get(ancestorId);
        if (ancestor) this.entries.set(ancestorId, createOpenEndedEntry(ancestor.sequence));
      }
    }
  }

  /** Returns what a call sends for the shards without an entry, and for those of an unknown pool. */
  getDefaultEntry(hasUnknownPool: boolean): bigint {
    const isNeeded = hasEvicted(this.summary) || (hasUnknownPool && this.summary !== NO_SEQUENCE);
    return isNeeded ? markEviction(this.summary) : NO_SEQUENCE;
  }

  /** Follows the update of the entry for a call that has begun at `startSummary`. */
  recordReply(shardId: number, startSummary: bigint, sentDefaultEntry: bigint): void {
    if (this.summary === UNKNOWN_SHARDS_SUMMARY && sentDefaultEntry !== this.summary) {
      // The new entry would replace a default entry that the shard has not seen.
      this.setOpenEndedEntry(shardId, 0n);
    }
    this.addSummary(startSummary, shardId);
  }

  /** Adds the summary of a reply from `shardId`. */
  addSummary(summary: bigint, shardId: number): void {
    this.summary = this.summary === NO_SEQUENCE ? summary : mergeSummaries(this.summary, summary);
    if (summary !== UNKNOWN_SHARDS_SUMMARY) return;
    for (const otherId of this.entries.keys()) {
      if (otherId !== shardId) this.entries.set(otherId, createOpenEndedEntry(0n));
    }
  }

  getSequence(shardId: number): bigint {
    const entry = this.findNearestEntry(shardId);
    if (entry?.isValid) return entry.sequence;
    return entry?.isFolded ? foldSequence(entry.sequence, entry.isOpenEnded ?? false) : NO_SEQUENCE;
  }

  /**
   * Makes the entries of all slots of a participant of the session's transaction open-ended, from at most `newEntry`.
   * An entry rises to that only if the shard has accepted it, as the `sentEntry` of this call. An exact `newEntry` is that of a read.
   */
  addParticipant(shardId: number, newEntry: bigint, sentEntry: bigint | undefined): void {
    const descendantIds = [...this.entries.keys()].filter((entryId) => listAncestorIds(entryId).includes(shardId));
    if (isExact(newEntry) && descendantIds.length === 0) {
      this.raiseEntry(shardId, newEntry, sentEntry ?? NO_SEQUENCE, this.invalidationCount);
      return;
    }
    const sequence = unfoldSequence(newEntry);
    if (sentEntry === this.getSequence(shardId)) this.replaceEntry(shardId, createOpenEndedEntry(sequence));
    for (const entryId of [...descendantIds, shardId]) this.setOpenEndedEntry(entryId, sequence);
  }

  hasOwnEntry(shardId: number): boolean {
    return this.entries.has(shardId);
  }

  /** Records the `newEntry` of the reply to a call that has carried `sentEntry`. */
  raiseEntry(shardId: number, newEntry: bigint, sentEntry: bigint, invalidationCountAtBegin: number): void {
    const isFolded = isExact(newEntry);
    const sequence = isFolded ? unfoldSequence(newEntry) : newEntry;
    const source = this.findNearestEntry(shardId);
    if (
      source &&
      source.sequence !== NO_SEQUENCE &&
      sequence !== sentEntry &&
      maySpanRecovery(source.sequence, sequence) &&
      this.getSequence(shardId) !== sentEntry
    ) {
      // No shard has seen both sequences, so the higher one could hide the loss of the lower.
      this.setOpenEndedEntry(shardId, sequence);
      this.invalidationCount++;
      return;
    }
    if (isFolded) this.invalidationCount++;
    const isOutdated = invalidationCountAtBegin < this.lastDropCount && !this.hasOwnEntry(shardId);
    const isWidened = isOutdated && invalidationCountAtBegin < this.lastWideningCount;
    const isCurrent = invalidationCountAtBegin === this.invalidationCount;
    const isValid = isCurrent || (!isOutdated && !isFolded && (source?.isValid ?? true));
    this.replaceEntry(shardId, {
      sequence: source && source.sequence > sequence ? source.sequence : sequence,
      isValid,
      isFolded: !isValid,
      isOpenEnded: !isCurrent && (isWidened || (source?.isOpenEnded ?? false)),
    });
  }

  /** Makes the next read fresh. The sequence stays, so that the shard can refuse it after a forced recovery. */
  foldEntry(shardId: number): void {
    const sequence = this.findNearestEntry(shardId)?.sequence ?? NO_SEQUENCE;
    this.replaceEntry(shardId, createOpenEndedEntry(sequence));
    this.invalidationCount++;
  }

  /** Unless `isFoldExact`, the session may have seen a transaction in `keptShardId`, whose other parts have unknown sequences. */
  invalidateOtherEntries(keptShardId: number, isFoldExact: boolean): void {
    for (const [shardId, entry] of this.entries) {
      entry.isValid &&= shardId === keptShardId;
      entry.isFolded ||= shardId !== keptShardId;
      entry.isOpenEnded ||= shardId !== keptShardId && !isFoldExact;
    }
    this.lastDropCount = ++this.invalidationCount;
    if (!isFoldExact) this.lastWideningCount = this.lastDropCount;
  }

  invalidateAllEntries(): void {
    this.summary = NO_SEQUENCE;
    for (const shardId of this.entries.keys()) {
      this.entries.set(shardId, { sequence: NO_SEQUENCE, isValid: false, isFolded: false });
    }
    this.invalidationCount++;
  }

  exportSequences(): Map<number, bigint> {
    const sequences = new Map([...this.entries.keys()].map((shardId) => [shardId, this.getSequence(shardId)]));
    return sequences.set(SUMMARY_ID, this.getSummary());
  }

  private getSummary(): bigint {
    return this.summary === NO_SEQUENCE ? INITIAL_SUMMARY : this.summary;
  }

  private setOpenEndedEntry(shardId: number, maxSequence: bigint): void {
    const sequence = this.findNearestEntry(shardId)?.sequence ?? NO_SEQUENCE;
    const isLowered = sequence === NO_SEQUENCE || sequence > maxSequence;
    this.replaceEntry(shardId, createOpenEndedEntry(isLowered ? maxSequence : sequence));
  }

  private replaceEntry(shardId: number, entry: Entry): void {
    this.entries.delete(shardId);
    this.entries.set(shardId, entry);
  }

  private findNearestEntry(shardId: number): Entry | undefined {
    return shardId === NO_SHARD
      ? undefined
      : (this.entries.get(shardId) ?? this.findNearestEntry(getParentId(shardId)));
  }
}
