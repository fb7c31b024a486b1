/** A failed call. The first word of the message is the error code. */
export abstract class ShardgateError extends Error {
  readonly errorCode = parseErrorCode(this.message);
}

/** No attempt of the call changed data, or ever will. */
export class NotAppliedError extends ShardgateError {
  override readonly name = "NotAppliedError";
}

/** The write may have been applied, or may be applied later. Repeat it with `requestId`, or cancel that ID. */
export class OutcomeUnknownError extends ShardgateError {
  override readonly name = "OutcomeUnknownError";

  constructor(
    message: string,
    readonly requestId: string,
  ) {
    super(message);
  }
}

export const RETRYABLE_CODES = new Set(["TRYAGAIN", "TIMEOUT", "DISCONNECTED"]);

/** A write that ends with one of these may have been applied. */
export const UNKNOWN_OUTCOME_CODES = new Set(["TIMEOUT", "DISCONNECTED", "REQIDEXPIRED", "BADREPLY"]);

/** These follow the lookup of the request ID, or depend on the command alone, so they hold for every attempt. */
export const COMMAND_ERROR_CODES = new Set(["ERR", "WRONGTYPE", "TXNABORT", "TOOLARGE", "CROSSSLOT", "REQIDREUSED"]);

/** The exceptions to COMMAND_ERROR_CODES: they precede the lookup, and may not apply to a delayed attempt. */
export const TEMPORARY_REFUSAL = /^ERR (the request ID is too far in the future|unknown pool )/;

export function parseErrorCode(errorText: string): string {
  return errorText.split(" ", 1)[0] ?? "";
}
