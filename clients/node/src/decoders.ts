// A decoder throws on an unexpected reply, which fails the call with BADREPLY.
import { isUtf8 } from "node:buffer";
import type { Reply } from "./resp.js";

export type Decoder<T> = (reply: Reply) => T;

function requireBuffer(reply: Reply | undefined): Buffer {
  if (!Buffer.isBuffer(reply)) throw new TypeError("the reply is not a string");
  return reply;
}

/** Returns a copy, because the reply is a view that retains a whole socket buffer. */
export function decodeBytes(reply: Reply | undefined): Buffer {
  return Buffer.from(requireBuffer(reply));
}

export function decodeText(reply: Reply | undefined): string {
  const bytes = requireBuffer(reply);
  const text = bytes.toString();
  if (text.includes("\uFFFD") && !isUtf8(bytes)) throw new TypeError("the reply is not UTF-8; use a binary command");
  return text;
}

export function decodeBigInt(reply: Reply | undefined): bigint {
  if (typeof reply !== "string") throw new TypeError("the reply is not an integer");
  return BigInt(reply);
}

export function decodeInteger(reply: Reply | undefined): number {
  if (typeof reply !== "string") throw new TypeError("the reply is not an integer");
  const value = Number(reply);
  if (!Number.isSafeInteger(value)) throw new RangeError(`reply=${reply} does not fit in a number; use decodeBigInt`);
  return value;
}

export function decodeBoolean(reply: Reply): boolean {
  return decodeInteger(reply) !== 0;
}

export function decodeArray(reply: Reply | undefined): Reply[] {
  if (!Array.isArray(reply)) throw new TypeError("the reply is not an array");
  return reply;
}

export function allowNull<T>(decodeValue: Decoder<T>): Decoder<T | null> {
  return (reply) => (reply === null ? null : decodeValue(reply));
}

export function createMapDecoder<T>(decodeValue: Decoder<T>): Decoder<Map<string, T>> {
  return (reply) => {
    const elements = decodeArray(reply);
    const map = new Map<string, T>();
    for (let index = 0; index < elements.length; index += 2) {
      map.set(decodeText(elements[index]), decodeValue(elements[index + 1] ?? null));
    }
    return map;
  };
}
