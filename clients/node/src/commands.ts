import { type Command, createCommand, createCommandFromList } from "./command.js";
import {
  allowNull,
  createMapDecoder,
  type Decoder,
  decodeArray,
  decodeBigInt,
  decodeBoolean,
  decodeBytes,
  decodeInteger,
  decodeText,
} from "./decoders.js";
import type { Argument, Bytes, Reply } from "./resp.js";

/** A scan starts with the cursor "0", and has ended when a page has that cursor. */
export interface ScanPage<T> {
  cursor: string;
  entries: T;
}

/** The result of a write, or the text of its error. */
export type StoredReply<T> = { result: T } | { errorText: string };

const decodeNullableText = allowNull(decodeText);
const decodeNullableBytes = allowNull(decodeBytes);
const decodeTextMap = createMapDecoder(decodeText);
const isPresent = (reply: Reply) => reply !== null;

function createPageDecoder<T>(decodeEntries: Decoder<T>): Decoder<ScanPage<T>> {
  return (reply) => {
    const [cursor, entries = null] = decodeArray(reply);
    return { cursor: decodeText(cursor), entries: decodeEntries(entries) };
  };
}

function formatLifetime(lifetimeMillis: number | undefined): Argument[] {
  return lifetimeMillis === undefined ? [] : ["PX", lifetimeMillis];
}

export const getField = (key: Bytes, field: Bytes) => createCommand(decodeNullableText, "HGET", key, field);

export const getBinaryField = (key: Bytes, field: Bytes) => createCommand(decodeNullableBytes, "HGET", key, field);

export const getFields = (key: Bytes, ...fields: Bytes[]) =>
  createCommand((reply) => decodeArray(reply).map(decodeNullableText), "HMGET", key, ...fields);

export const getAllFields = (key: Bytes) => createCommand(decodeTextMap, "HGETALL", key);

export const getAllBinaryFields = (key: Bytes) => createCommand(createMapDecoder(decodeBytes), "HGETALL", key);

export const countFields = (key: Bytes) => createCommand(decodeInteger, "HLEN", key);

export const scanFields = (key: Bytes, cursor: string, count: number) =>
  createCommand(createPageDecoder(decodeTextMap), "HSCAN", key, cursor, "COUNT", count);

/** The result is 1 if the field is new, and otherwise 0. */
export const setField = (key: Bytes, field: Bytes, value: Argument) =>
  createCommand(decodeInteger, "HSET", key, field, value);

/** The result is the number of new fields. */
export const setFields = (key: Bytes, fields: Map<Bytes, Argument> | Record<string, Argument>) =>
  createCommandFromList(decodeInteger, "HSET", [
    key,
    ...(fields instanceof Map ? [...fields] : Object.entries(fields)).flat(),
  ]);

export const incrementField = (key: Bytes, field: Bytes, increment: number | bigint) =>
  createCommand(decodeInteger, "HINCRBY", key, field, increment);

export const deleteFields = (key: Bytes, ...fields: Bytes[]) => createCommand(decodeInteger, "HDEL", key, ...fields);

export const getValue = (key: Bytes) => createCommand(decodeNullableText, "GET", key);

export const getBinaryValue = (key: Bytes) => createCommand(decodeNullableBytes, "GET", key);

export const setValue = (key: Bytes, value: Argument, lifetimeMillis?: number) =>
  createCommand(isPresent, "SET", key, value, ...formatLifetime(lifetimeMillis));

/** The result is false if the key exists. */
export const setValueIfMissing = (key: Bytes, value: Argument, lifetimeMillis?: number) =>
  createCommand(isPresent, "SET", key, value, "NX", ...formatLifetime(lifetimeMillis));

export const incrementValue = (key: Bytes, increment: number | bigint) =>
  createCommand(decodeInteger, "INCRBY", key, increment);

export const deleteKeyIfEqual = (key: Bytes, value: Argument) => createCommand(decodeBoolean, "DELIFEQ", key, value);

export const deleteKeys = (...keys: Bytes[]) => createCommand(decodeInteger, "DEL", ...keys);

/** `pattern` needs a complete hash tag before its first wildcard, as in `{p1}:*`. */
export const scanKeys = (pattern: string, cursor: string, count: number) =>
  createCommand(
    createPageDecoder((keys) => decodeArray(keys).map(decodeText)),
    "SCAN",
    cursor,
    "MATCH",
    pattern,
    "COUNT",
    count,
  );

/** The result is 0n if the key is absent. */
export const getKeyVersion = (key: Bytes) => createCommand(decodeBigInt, "KEYVERSION", key);

export const expireKey = (key: Bytes, lifetimeMillis: number) =>
  createCommand(decodeBoolean, "PEXPIRE", key, lifetimeMillis);

/** The result is -1 if the key has no deadline, and -2 if it is absent. */
export const getRemainingMillis = (key: Bytes) => createCommand(decodeInteger, "PTTL", key);

/** Deletes all keys and stored replies of `hashTag`, which has no braces. The result is the number of keys. */
export const eraseTag = (hashTag: Bytes) => createCommand(decodeInteger, "ERASETAG", hashTag);

/** The result is true if `requestId` has not run for the hash tag of `key`, and then it never will. */
export const cancelRequest = (key: Bytes, requestId: string) =>
  createCommand(decodeBoolean, "CANCELREQUEST", key, requestId);

/** The result is what `write` replied when it ran with `requestId`, or null if no reply is stored. */
export function getStoredReply<T>(key: Bytes, write: Command<T>, requestId: string): Command<StoredReply<T> | null> {
  const decodeStoredReply = (reply: Reply): StoredReply<T> => {
    const [stored = null] = decodeArray(reply);
    return stored instanceof Error ? { errorText: stored.message } : { result: write.decodeReply(stored) };
  };
  return createCommand(allowNull(decodeStoredReply), "GETREPLY", key, requestId);
}
