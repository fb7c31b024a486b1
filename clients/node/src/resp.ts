// @redis/client does not export its parser from the package root, so package.json pins its exact version.
import { Decoder, RESP_TYPES } from "@redis/client/dist/lib/RESP/decoder.js";

export type Bytes = string | Uint8Array;
export type Argument = Bytes | number | bigint;

/** An integer is a decimal string, which keeps all 64 bits. Every RESP string is a Buffer, and a map is a flat array. */
export type Reply = null | string | Buffer | Error | Reply[];

const TYPE_MAPPING = {
  [RESP_TYPES.NUMBER]: String,
  [RESP_TYPES.SIMPLE_STRING]: Buffer,
  [RESP_TYPES.BLOB_STRING]: Buffer,
  [RESP_TYPES.MAP]: Array,
};

/** Returns a function that parses the next chunk of a stream, and rethrows the first exception of a handler. */
export function createParser(
  handleReply: (reply: Reply) => void,
  handlePush: (push: Reply[]) => void,
): (chunk: Buffer) => void {
  const decoder = new Decoder({
    onReply: handleReply,
    onErrorReply: handleReply,
    onPush: (push) => handlePush(push.map(convertPushElement)),
    getTypeMapping: () => TYPE_MAPPING,
  });
  return (chunk) => {
    const handlerErrors = decoder.write(chunk) as unknown[] | undefined;
    if (handlerErrors) throw handlerErrors[0];
  };
}

/** The parser ignores TYPE_MAPPING in a push, and rounds an integer above 2^53. Such an integer becomes null. */
function convertPushElement(element: Reply | number): Reply {
  if (typeof element === "number") return Number.isSafeInteger(element) ? String(element) : null;
  return Array.isArray(element) ? element.map(convertPushElement) : element;
}

export function parseFragments(fragments: Buffer[]): Reply {
  const replies: Reply[] = [];
  const addReply = (reply: Reply) => replies.push(reply);
  fragments.forEach(createParser(addReply, addReply));
  if (replies.length !== 1) throw new Error(`the fragments have replyCount=${replies.length}, expected 1`);
  return replies[0] as Reply;
}

/** Validates an argument, and copies it if it is mutable. */
export function convertArgument(argument: Argument): string | Buffer {
  if (typeof argument === "string") {
    if (!argument.isWellFormed())
      throw new TypeError("an argument has an unpaired surrogate, which UTF-8 cannot encode");
    return argument;
  }
  if (argument instanceof Uint8Array) return Buffer.from(argument);
  if (typeof argument === "bigint" || (typeof argument === "number" && Math.abs(argument) <= Number.MAX_SAFE_INTEGER)) {
    return String(argument);
  }
  throw new TypeError(`argument=${argument} must be a string, a Uint8Array, a bigint or a number below 2^53`);
}

/** Returns the bulk strings without an array header. Text stays a string, so that a batch is encoded only once. */
export function encodeBulkStrings(values: readonly (string | Buffer)[]): string | Buffer {
  const chunks: Buffer[] = [];
  let text = "";
  for (const value of values) {
    if (typeof value === "string") {
      text += `$${Buffer.byteLength(value)}\r\n${value}\r\n`;
    } else {
      chunks.push(Buffer.from(`${text}$${value.length}\r\n`), value);
      text = "\r\n";
    }
  }
  return chunks.length === 0 ? text : Buffer.concat([...chunks, Buffer.from(text)]);
}
