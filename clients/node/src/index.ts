export { Client, connectToCluster, Session } from "./client.js";
export { Command, createCommand } from "./command.js";
export * as commands from "./commands.js";
export * as decoders from "./decoders.js";
export { NotAppliedError, OutcomeUnknownError, ShardgateError } from "./errors.js";
export { generateRequestId } from "./request-ids.js";
export type { Argument, Bytes, Reply } from "./resp.js";
export type { ClientSettings } from "./settings.js";
export { type Comparison, Transaction, TransactionResult } from "./transaction.js";
