import { Command, createCommand } from "./command.js";
import { decodeArray, decodeInteger, decodeText } from "./decoders.js";
import type { Argument, Bytes, Reply } from "./resp.js";

export type Comparison = "EQ" | "NE" | "LT" | "LE" | "GT" | "GE";

/** Builds a TXN, whose steps run in order, all or nothing, on up to 16 slots. */
export class Transaction {
  private readonly steps: Command<unknown>[] = [];

  addCommand(command: Command<unknown>): this {
    if (command.requestId !== undefined) {
      throw new TypeError(`a step has requestId=${command.requestId}; set it on the result of buildCommand`);
    }
    this.steps.push(command);
    return this;
  }

  /** A number compares integers, and reads a missing field as 0. With text or bytes, EQ and NE compare bytes. */
  requireField(key: Bytes, field: Bytes, comparison: Comparison, value: Argument): this {
    const isInteger = typeof value === "number" || typeof value === "bigint";
    const prefix = isInteger && (comparison === "EQ" || comparison === "NE") ? "INT" : "";
    return this.addGuard("REQUIRE", key, field, prefix + comparison, value);
  }

  requireFieldExists(key: Bytes, field: Bytes): this {
    return this.addGuard("REQUIRE", key, field, "EXISTS");
  }

  requireFieldMissing(key: Bytes, field: Bytes): this {
    return this.addGuard("REQUIRE", key, field, "MISSING");
  }

  requireFieldCount(key: Bytes, comparison: Comparison, count: number): this {
    return this.addGuard("REQUIRELEN", key, comparison, count);
  }

  requireValue(key: Bytes, comparison: "EQ" | "NE", value: Argument): this {
    return this.addGuard("REQUIREVALUE", key, comparison, value);
  }

  /** Version 0n requires an absent key. */
  requireVersion(key: Bytes, version: bigint): this {
    return this.addGuard("REQUIREVERSION", key, version);
  }

  buildCommand(): Command<TransactionResult> {
    const steps = [...this.steps];
    if (!steps[0]) throw new TypeError("a transaction needs at least one step");
    return new Command(
      ["TXN", ...steps.flatMap((step) => [String(step.argumentList.length), ...step.argumentList])],
      (reply) => new TransactionResult(steps, reply),
      steps[0].hashTag,
      steps.some((step) => step.isWrite),
      steps.some((step) => step.isFresh),
      undefined,
      [...new Set(steps.map((step) => step.hashTag))].slice(1),
    );
  }

  private addGuard(name: string, ...operands: Argument[]): this {
    return this.addCommand(createCommand(decodeText, name, ...operands));
  }
}

/** Either every step was applied, or a guard failed and nothing changed. */
export class TransactionResult {
  readonly isApplied: boolean;
  /** The index among all steps, or -1 if the transaction was applied. */
  readonly failedGuardIndex: number;
  readonly #results = new Map<Command<unknown>, unknown>();

  constructor(steps: Command<unknown>[], reply: Reply) {
    const [status, details] = decodeArray(reply);
    this.isApplied = decodeInteger(status) === 1;
    this.failedGuardIndex = this.isApplied ? -1 : decodeInteger(details);
    if (!this.isApplied) return;
    for (const [index, step] of steps.entries()) {
      this.#results.set(step, step.decodeReply(decodeArray(details)[index] ?? null));
    }
  }

  /** Returns the result of `step`; the last one if it was added several times. */
  getResult<T>(step: Command<T>): T {
    if (!this.isApplied) throw new Error(`the transaction has no results: failedGuardIndex=${this.failedGuardIndex}`);
    if (!this.#results.has(step)) throw new TypeError("the command is not a step of this transaction");
    return this.#results.get(step) as T;
  }
}
