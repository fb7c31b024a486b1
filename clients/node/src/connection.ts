import net from "node:net";
import tls from "node:tls";
import type { Call } from "./call.js";
import { decodeArray, decodeBigInt, decodeBytes, decodeInteger, decodeText } from "./decoders.js";
import { parseErrorCode, RETRYABLE_CODES } from "./errors.js";
import { createParser, encodeBulkStrings, parseFragments, type Reply } from "./resp.js";
import { parseAddress, type ResolvedSettings } from "./settings.js";
import type { Topology } from "./topology.js";

export const TIMER_INTERVAL_MILLIS = 50;
const PROBE_INTERVAL_MILLIS = 30_000;

export interface ConnectionListener {
  readonly settings: ResolvedSettings;
  readonly topology: Topology;
  readonly clientName: string;
  handleReady(): void;
  sendCalls(): void;
  handleCallError(call: Call, errorText: string, encodedSequence?: bigint | null): void;
  handleDisconnect(connection: Connection, errorText: string): void;
}

/** A multiplexed connection to one router. Every call that it accepts ends with a reply or with DISCONNECTED. */
export class Connection {
  isReady = false;
  /** It takes no further call, and closes after its last reply, so that no outcome becomes unknown. */
  isDraining = false;
  readonly pendingCalls = new Map<number, Call>();

  private readonly socket: net.Socket;
  private isAuthenticating = false;
  private isClosed = false;
  private nextCallId = 0;
  private output = "";
  private fragments: Buffer[] = [];
  /** Counts timer intervals instead of elapsed time, so that a blocked event loop does not disconnect a healthy router. */
  private silentMillis = 0;
  private refusalPeriod: { startMillis: number; endMillis: number } | undefined;

  constructor(
    readonly router: string,
    private readonly listener: ConnectionListener,
  ) {
    const address = parseAddress(router);
    const tlsOptions = listener.settings.tls;
    const servername = net.isIP(address.host) ? undefined : address.host;
    const parseChunk = createParser(
      (reply) => this.handleReply(reply),
      (push) => this.handlePush(push),
    );
    this.socket = tlsOptions ? tls.connect({ servername, ...tlsOptions, ...address }) : net.connect(address);
    this.socket
      .setNoDelay()
      .once(tlsOptions ? "secureConnect" : "connect", () => this.startHandshake())
      .on("drain", () => listener.sendCalls())
      .on("error", (error: NodeJS.ErrnoException) => this.closeSocket(error.message || String(error.code)))
      .on("close", () => this.closeSocket("the router closed the connection"))
      .on("data", (chunk: Buffer) => {
        this.silentMillis = 0;
        try {
          parseChunk(chunk);
        } catch (error) {
          this.closeSocket(`invalid reply: ${error}`);
        }
      });
  }

  canSendCall(): boolean {
    return this.isReady && !this.isDraining && !this.socket.writableNeedDrain;
  }

  /** Returns whether every reply for a router timeout was a refusal, and the last one is recent. */
  isRefusing(nowMillis: number): boolean {
    const period = this.refusalPeriod;
    if (!period || nowMillis - period.endMillis > PROBE_INTERVAL_MILLIS) return false;
    return period.endMillis - period.startMillis > this.listener.settings.routerTimeoutMillis;
  }

  /** Buffers the call until flushOutput, and returns its approximate size. */
  writeCall(call: Call, nowMillis: number): number {
    const callId = this.nextCallId++;
    const [envelope, body] = call.encodeRequest(callId, nowMillis);
    this.pendingCalls.set(callId, call);
    call.isAwaitingReply = true;
    call.lastRouter = this.router;
    this.output += envelope;
    if (typeof body === "string") {
      this.output += body;
    } else {
      if (!this.socket.writableCorked) this.socket.cork();
      this.socket.write(this.output);
      this.socket.write(body);
      this.output = "";
    }
    return envelope.length + body.length;
  }

  flushOutput(): void {
    if (this.output) this.socket.write(this.output);
    this.output = "";
    this.socket.uncork();
  }

  /** Called once in each timer interval. */
  checkTimeout(): void {
    const { routerTimeoutMillis } = this.listener.settings;
    if (this.isDraining && this.pendingCalls.size === 0) this.closeSocket("the router refused every call");
    this.silentMillis = this.isReady && this.pendingCalls.size === 0 ? 0 : this.silentMillis + TIMER_INTERVAL_MILLIS;
    if (this.silentMillis > routerTimeoutMillis)
      this.closeSocket(`no reply within routerTimeoutMillis=${routerTimeoutMillis}`);
  }

  closeSocket(reason: string): void {
    if (this.isClosed) return;
    this.isClosed = true;
    this.socket.destroy();
    const errorText = `${reason} (router=${this.router})`;
    this.listener.handleDisconnect(this, errorText);
    for (const call of this.pendingCalls.values()) {
      this.listener.handleCallError(call, `DISCONNECTED before the reply: ${errorText}`);
    }
    this.pendingCalls.clear();
  }

  private startHandshake(): void {
    const { user, password } = this.listener.settings;
    this.isAuthenticating = password !== undefined;
    if (password === undefined) this.sendMultiplex();
    else this.sendCommand(["AUTH", user ?? "default", password]);
  }

  private sendMultiplex(): void {
    this.sendCommand([
      "MULTIPLEX",
      "FRAGMENTS",
      "DEADLINES",
      "POOLS",
      "CLIENT",
      this.listener.clientName,
      "TRANSACTIONS",
      "SPLITS",
      "ENTRIES",
    ]);
  }

  private sendCommand(argumentList: string[]): void {
    this.socket.write(`*${argumentList.length}\r\n${encodeBulkStrings(argumentList)}`);
  }

  private handleReply(reply: Reply): void {
    if (this.isClosed) return;
    if (reply instanceof Error) {
      this.closeSocket(reply.message);
    } else if (this.isReady) {
      const [callId, encodedSequence, result = null] = decodeArray(reply);
      this.handleResult(decodeInteger(callId), decodeBigInt(encodedSequence), result);
    } else if (this.isAuthenticating) {
      this.isAuthenticating = false;
      this.sendMultiplex();
    } else {
      this.listener.topology.readHandshake(reply);
      this.isReady = true;
      this.listener.handleReady();
    }
  }

  private handlePush(push: Reply[]): void {
    if (push.length === 2) {
      const pushName = decodeText(push[0]);
      if (pushName === "shard") this.listener.topology.addShard(decodeInteger(push[1]));
      else if (pushName === "start") this.listener.topology.raiseStartSummary(decodeBigInt(push[1]));
      else if (pushName === "participants") this.handleParticipants(decodeArray(push[1]).map(decodeText));
      else this.listener.topology.readPools(push[1]);
      return;
    }
    const [callId, encodedSequence, remainingBytes, fragment] = push;
    this.fragments.push(decodeBytes(fragment));
    if (decodeInteger(remainingBytes) > 0) return;
    const result = parseFragments(this.fragments.splice(0));
    this.handleResult(decodeInteger(callId), encodedSequence === null ? null : decodeBigInt(encodedSequence), result);
  }

  private handleParticipants([callId, ...entries]: Reply[]): void {
    const call = this.pendingCalls.get(decodeInteger(callId));
    for (let index = 0; index < entries.length; index += 2) {
      call?.addParticipant(decodeInteger(entries[index]), decodeBigInt(entries[index + 1]));
    }
  }

  private handleResult(callId: number, encodedSequence: bigint | null, result: Reply): void {
    const call = this.pendingCalls.get(callId);
    if (!call) throw new Error(`unknown callId=${callId}`);
    this.pendingCalls.delete(callId);
    if (result instanceof Error && RETRYABLE_CODES.has(parseErrorCode(result.message))) {
      const endMillis = performance.now();
      this.refusalPeriod = { startMillis: this.refusalPeriod?.startMillis ?? endMillis, endMillis };
    } else {
      this.refusalPeriod = undefined;
    }
    if (result instanceof Error) this.listener.handleCallError(call, result.message, encodedSequence);
    else call.completeCall(result, encodedSequence);
  }
}
