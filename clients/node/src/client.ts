import { Command } from "./command.js";
import { Dispatcher } from "./dispatcher.js";
import { SessionEntries } from "./session-entries.js";
import { type ClientSettings, resolveSettings } from "./settings.js";
import { encodeToken, parseToken } from "./token.js";

/** Resolves when one router has accepted a connection. */
export async function connectToCluster(settings: ClientSettings): Promise<Client> {
  const dispatcher = new Dispatcher(resolveSettings(settings));
  try {
    await dispatcher.connectToRouters();
  } catch (error) {
    dispatcher.closeConnections();
    throw error;
  }
  return new Client(dispatcher);
}

/** One client serves all sessions of a process, and keeps the process alive until it is closed. */
export class Client {
  // A #private field keeps the password out of console.log and JSON.stringify.
  readonly #dispatcher: Dispatcher;

  constructor(dispatcher: Dispatcher) {
    this.#dispatcher = dispatcher;
  }

  createSession(): Session {
    return new Session(this.#dispatcher, new SessionEntries());
  }

  /** Continues the session of a token from any client or from SESSION. Throws BADTOKEN if it is invalid. */
  resumeSession(token: string): Session {
    const sequences = parseToken(this.#dispatcher.topology.clusterId, token);
    return new Session(this.#dispatcher, new SessionEntries(sequences));
  }

  /** Unfinished calls fail with CLOSED. */
  close(): void {
    this.#dispatcher.closeConnections();
  }
}

/** A read sees everything that the session's calls wrote or read before it began. Concurrent calls have no order. */
export class Session {
  readonly #dispatcher: Dispatcher;
  readonly #entries: SessionEntries;

  constructor(dispatcher: Dispatcher, entries: SessionEntries) {
    this.#dispatcher = dispatcher;
    this.#entries = entries;
  }

  /** Retries until the call timeout. Rejects with NotAppliedError or OutcomeUnknownError. */
  executeCommand<T>(command: Command<T>): Promise<T> {
    if (command instanceof Command) return this.#dispatcher.submitCall(this.#entries, command);
    return Promise.reject(new TypeError("command must come from commands, createCommand or Transaction.buildCommand"));
  }

  /** Returns a token that covers every completed call. */
  exportToken(): string {
    return encodeToken(this.#dispatcher.topology.clusterId, this.#entries.exportSequences());
  }
}
