import { randomBytes } from "node:crypto";
import type { Command } from "./command.js";
import {
  COMMAND_ERROR_CODES,
  NotAppliedError,
  OutcomeUnknownError,
  parseErrorCode,
  RETRYABLE_CODES,
  TEMPORARY_REFUSAL,
  UNKNOWN_OUTCOME_CODES,
} from "./errors.js";
import { findSuggestedTime, generateRequestId, type RequestIdClock } from "./request-ids.js";
import { encodeBulkStrings, type Reply } from "./resp.js";
import type { SessionEntries } from "./session-entries.js";
import { NO_SEQUENCE, SUMMARY_ID } from "./token.js";
import { NO_SHARD, type Topology } from "./topology.js";

const MAX_REPLACEMENT_COUNT = 3;
/** The router refuses a transaction with more participants. */
const MAX_PARTICIPANT_COUNT = 15;

/** The state that all calls of a client share. */
export interface CallContext {
  readonly topology: Topology;
  readonly requestIdClock: RequestIdClock;
  /** In deadline order. */
  readonly unfinishedCalls: Set<Call>;
}

/** One execution of a command. All attempts that can have been applied have the same request ID. */
export class Call {
  retryCount = 0;
  isFinished = false;
  isAwaitingReply = false;
  /** The router of the last attempt, which a retry avoids. */
  lastRouter: string | undefined;
  lastErrorText: string | undefined;

  private readonly shardId: number;
  private readonly sequence: bigint;
  /** The session's entries for the participants of a transaction, and its default entry, by shard ID. */
  private readonly participantEntries: Map<number, bigint> | undefined;
  private readonly defaultEntry: bigint;
  private readonly startSummary: bigint;
  private readonly isFresh: boolean;
  private readonly invalidationCount: number;
  private requestId = "";
  private hasUnknownAttempt = false;
  private replacementCount = 0;
  private participants: [shardId: number, sequence: bigint][] | undefined;
  /** The router has announced that its reply to the current attempt shows no transaction. */
  private isFoldExact = false;

  constructor(
    private readonly context: CallContext,
    private readonly entries: SessionEntries,
    private readonly command: Command<unknown>,
    readonly deadlineMillis: number,
    private readonly resolveResult: (result: unknown) => void,
    private readonly rejectResult: (error: Error) => void,
  ) {
    this.shardId = this.findShardId(command.hashTag);
    this.invalidationCount = entries.beginCall();
    this.sequence = entries.getSequence(this.shardId);
    const participantIds = command.participantTags.map((hashTag) => this.findShardId(hashTag));
    this.participantEntries = participantIds.length > 0 ? this.findParticipantEntries(participantIds) : undefined;
    this.defaultEntry = entries.getDefaultEntry(this.shardId === NO_SHARD || participantIds.includes(NO_SHARD));
    if (this.defaultEntry !== NO_SEQUENCE) {
      this.participantEntries = new Map(this.participantEntries).set(SUMMARY_ID, this.defaultEntry);
    }
    this.startSummary = context.topology.startSummary;
    this.isFresh = command.isFresh || (this.sequence !== NO_SEQUENCE && !entries.hasOwnEntry(this.shardId));
    if (command.isWrite) {
      this.requestId = command.requestId ?? generateRequestId(context.requestIdClock.getTimeMillis(this.shardId));
    }
    context.unfinishedCalls.add(this);
  }

  /** Returns the CALL envelope and the command. */
  encodeRequest(callId: number, nowMillis: number): [string, string | Buffer] {
    const remainingMillis = Math.max(0, Math.floor(this.deadlineMillis - nowMillis));
    this.isFoldExact = false;
    let sequenceText = `${this.sequence}`;
    if (this.participantEntries) {
      for (const [shardId, entry] of this.participantEntries) sequenceText += `,${shardId}=${entry}`;
    }
    // With an ID, a later attempt may get the late result of this read.
    if (this.retryCount > 0) this.requestId ||= `${randomBytes(8).readBigInt64BE()}`;
    const envelope = [
      "CALL",
      `${callId}`,
      sequenceText,
      this.isFresh ? "1" : "0",
      this.requestId,
      `${remainingMillis}`,
    ];
    const { argumentList } = this.command;
    return [
      `*${envelope.length + argumentList.length}\r\n${encodeBulkStrings(envelope)}`,
      encodeBulkStrings(argumentList),
    ];
  }

  /** Records a failed attempt, and returns whether another one may follow. */
  prepareRetry(errorText: string): boolean {
    if (this.replaceRequestId(errorText)) return true;
    const errorCode = parseErrorCode(errorText);
    this.lastErrorText = errorText;
    this.hasUnknownAttempt ||= UNKNOWN_OUTCOME_CODES.has(errorCode);
    return RETRYABLE_CODES.has(errorCode);
  }

  /** `encodedSequence` is null if the parser has rounded it. */
  completeCall(reply: Reply, encodedSequence: bigint | null): void {
    let result: unknown;
    try {
      result = this.command.decodeReply(reply);
    } catch (error) {
      this.failCall(`BADREPLY ${error}`, encodedSequence);
      return;
    }
    if (this.finishCall(encodedSequence, this.command.isWrite)) this.resolveResult(result);
  }

  failCall(errorText: string, encodedSequence: bigint | null = NO_SEQUENCE): void {
    const errorCode = parseErrorCode(errorText);
    const isCommandError = COMMAND_ERROR_CODES.has(errorCode);
    if (errorCode === "BADTOKEN") this.entries.invalidateAllEntries();
    if (!this.finishCall(encodedSequence, isCommandError || errorCode === "BADREPLY" || errorCode === "BADTOKEN"))
      return;
    // An earlier call, perhaps of another process, may have used the caller's request ID.
    const mayHaveOtherAttempt = this.hasUnknownAttempt || this.command.requestId !== undefined;
    const holdsForAllAttempts = isCommandError && !TEMPORARY_REFUSAL.test(errorText);
    const isUnknown = UNKNOWN_OUTCOME_CODES.has(errorCode) || (mayHaveOtherAttempt && !holdsForAllAttempts);
    this.rejectResult(
      this.command.isWrite && isUnknown
        ? new OutcomeUnknownError(errorText, this.requestId)
        : new NotAppliedError(errorText),
    );
  }

  /** The session gets the entry together with the reply, which folds its other entries. */
  addParticipant(shardId: number, sequence: bigint): void {
    if (shardId === NO_SHARD) {
      this.isFoldExact = true;
      return;
    }
    this.participants ??= [];
    this.participants.push([shardId, sequence]);
  }

  private findShardId(hashTag: string): number {
    return this.context.topology.findShardId(hashTag, this.entries.importedSplitIds);
  }

  private findParticipantEntries(shardIds: number[]): Map<number, bigint> {
    return new Map(
      [...new Set(shardIds)]
        .filter((shardId) => this.entries.getSequence(shardId) !== NO_SEQUENCE)
        .slice(0, MAX_PARTICIPANT_COUNT)
        .map((shardId) => [shardId, this.entries.getSequence(shardId)]),
    );
  }

  /** Replaces a generated request ID if `errorText` refuses its time and no attempt can have been applied. */
  private replaceRequestId(errorText: string): boolean {
    const suggestedMillis = findSuggestedTime(errorText);
    if (suggestedMillis === undefined || this.command.requestId !== undefined || this.hasUnknownAttempt) return false;
    if (this.replacementCount++ >= MAX_REPLACEMENT_COUNT) return false;
    this.context.requestIdClock.adoptTime(this.shardId, suggestedMillis);
    this.requestId = generateRequestId(suggestedMillis);
    return true;
  }

  /** Returns false if the call has finished before. */
  private finishCall(encodedSequence: bigint | null, hasRevealedState: boolean): boolean {
    if (this.isFinished) return false;
    this.isFinished = true;
    this.context.unfinishedCalls.delete(this);
    // -2 is the strongest value: no sequence, and the other entries are dropped.
    this.updateEntry(encodedSequence ?? -2n, hasRevealedState || encodedSequence === null);
    this.entries.endCall();
    return true;
  }

  private updateEntry(encodedSequence: bigint, hasRevealedState: boolean): void {
    const { topology } = this.context;
    // A router announces a new pool or child before its first reply from it.
    const isShardOutdated = this.shardId === NO_SHARD || topology.isSplit(this.shardId);
    const shardId = isShardOutdated ? this.findShardId(this.command.hashTag) : this.shardId;
    if (shardId === NO_SHARD) return;
    const dropsOtherEntries = encodedSequence < NO_SEQUENCE;
    const sequence = dropsOtherEntries ? -3n - encodedSequence : encodedSequence;
    if (sequence !== NO_SEQUENCE) this.entries.raiseEntry(shardId, sequence, this.sequence, this.invalidationCount);
    else if (hasRevealedState) this.entries.foldEntry(shardId);
    if (encodedSequence !== NO_SEQUENCE) this.entries.recordReply(shardId, this.startSummary, this.defaultEntry);
    if (!dropsOtherEntries) return;
    for (const [participantId, participantSequence] of this.participants ?? []) {
      if (participantId === SUMMARY_ID) this.entries.addSummary(participantSequence, shardId);
      else this.entries.addParticipant(participantId, participantSequence, this.participantEntries?.get(participantId));
    }
    this.entries.invalidateOtherEntries(shardId, this.isFoldExact);
  }
}
