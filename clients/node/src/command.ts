import type { Decoder } from "./decoders.js";
import { type Argument, convertArgument } from "./resp.js";
import { getHashTag } from "./topology.js";

/** Any other command counts as a write, which is safe for a read too. */
const READ_NAMES = new Set(
  `EXISTS EXPIRETIME GET GETREPLY HEXISTS HGET HGETALL HKEYS HLEN HMGET HRANDFIELD HSCAN HSTRLEN HVALS KEYVERSION MEMORY
  MGET PEXPIRETIME PTTL REQUIRE REQUIRELEN REQUIREVALUE REQUIREVERSION SCAN STRLEN TTL TYPE`.split(/\s+/),
);
const MAX_REQUEST_ID_BYTES = 128;

/** An immutable, reusable command whose result has type T. `hashTag` is that of its first key, as Latin-1 text. */
export class Command<T> {
  constructor(
    readonly argumentList: readonly (string | Buffer)[],
    readonly decodeReply: Decoder<T>,
    readonly hashTag: string,
    readonly isWrite: boolean,
    readonly isFresh = false,
    readonly requestId?: string,
    /** The other hash tags of a transaction. */
    readonly participantTags: readonly string[] = [],
  ) {}

  /** The read also sees what other sessions have just written. */
  withFreshRead(): Command<T> {
    return new Command(
      this.argumentList,
      this.decodeReply,
      this.hashTag,
      this.isWrite,
      true,
      this.requestId,
      this.participantTags,
    );
  }

  /** The write takes effect at most once for `requestId`, also across restarts of this process. */
  withRequestId(requestId: string): Command<T> {
    const byteCount = typeof requestId === "string" ? Buffer.byteLength(convertArgument(requestId)) : 0;
    if (byteCount < 1 || byteCount > MAX_REQUEST_ID_BYTES) {
      throw new RangeError(`requestId=${requestId} must be a string of 1 to ${MAX_REQUEST_ID_BYTES} bytes`);
    }
    return new Command(
      this.argumentList,
      this.decodeReply,
      this.hashTag,
      this.isWrite,
      this.isFresh,
      requestId,
      this.participantTags,
    );
  }
}

/** Builds any data command whose keys share a slot. The router checks its syntax. */
export function createCommand<T>(decodeReply: Decoder<T>, name: string, ...operands: Argument[]): Command<T> {
  return createCommandFromList(decodeReply, name, operands);
}

/** Takes an array, because a spread of many operands overflows the stack. */
export function createCommandFromList<T>(decodeReply: Decoder<T>, name: string, operands: Argument[]): Command<T> {
  const upperCaseName = name.toUpperCase();
  const argumentList = [upperCaseName, ...operands.map(convertArgument)];
  const hashTag = findCommandHashTag(upperCaseName, argumentList);
  // The session's entry does not cover a write whose reply was lost.
  const isFresh = upperCaseName === "GETREPLY";
  return new Command(argumentList, decodeReply, hashTag, !READ_NAMES.has(upperCaseName), isFresh);
}

function findCommandHashTag(name: string, argumentList: (string | Buffer)[]): string {
  if (name === "TXN") throw new TypeError("build a TXN with Transaction");
  if (name === "SCAN") {
    const index = argumentList.findLastIndex((option, index) => index % 2 === 0 && /^match$/i.test(String(option)));
    const pattern = index < 0 ? "" : (argumentList[index + 1] ?? "");
    if (!/^[^*?[\\{]*\{[^*?[\\}]+\}/.test(String(pattern))) {
      throw new TypeError(`SCAN pattern=${pattern} needs a complete hash tag before its first wildcard or escape`);
    }
    return getHashTag(pattern);
  }
  const key = argumentList[name === "MEMORY" || name === "MSETEX" ? 2 : 1];
  if (key === undefined) throw new TypeError(`command=${name} has no key`);
  return getHashTag(key);
}
