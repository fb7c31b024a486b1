import { randomInt, randomUUID } from "node:crypto";
import { Call, type CallContext } from "./call.js";
import type { Command } from "./command.js";
import { Connection, type ConnectionListener, TIMER_INTERVAL_MILLIS } from "./connection.js";
import { NotAppliedError } from "./errors.js";
import { RequestIdClock } from "./request-ids.js";
import type { SessionEntries } from "./session-entries.js";
import type { ResolvedSettings } from "./settings.js";
import { Topology } from "./topology.js";

const MAX_BATCH_BYTES = 32 * 1024;
/** A router closes the shared connection after a larger frame. CALL adds six arguments. */
const MAX_ARGUMENT_COUNT = 2 ** 20 - 6;
const CLOSED_ERROR = "CLOSED the client is closed";

/** Returns a random delay whose bound doubles from 1 ms to 128 ms. */
function computeBackoffMillis(retryCount: number): number {
  return (2 ** Math.min(retryCount, 7) * (1 + Math.random())) / 2;
}

/** Every call ends by its deadline. A batch goes to the router with the fewest pending calls, and a retry to another one. */
export class Dispatcher implements CallContext, ConnectionListener {
  readonly topology = new Topology();
  readonly requestIdClock = new RequestIdClock();
  readonly unfinishedCalls = new Set<Call>();
  readonly clientName = `node-${randomUUID()}`;

  private readonly connections = new Set<Connection>();
  /** Least recently tried first. */
  private readonly unusedRouters: string[] = [];
  private readonly passwordErrorsByRouter = new Map<string, string>();
  private readonly unsentCalls = new Set<Call>();
  private lastConnectionError = "no connection attempt has ended";
  private failedConnectionCount = 0;
  private nextConnectionMillis = 0;
  private isSendScheduled = false;
  private isClosed = false;
  private timer: NodeJS.Timeout | undefined;
  private startup: { deadlineMillis: number; resolve: () => void; reject: (error: Error) => void } | undefined;

  constructor(readonly settings: ResolvedSettings) {
    for (const router of settings.routers)
      this.unusedRouters.splice(randomInt(this.unusedRouters.length + 1), 0, router);
  }

  /** Waits for the first handshake. Fails before the call timeout only if every router has refused the password. */
  connectToRouters(): Promise<void> {
    return new Promise((resolve, reject) => {
      this.startup = { deadlineMillis: performance.now() + this.settings.callTimeoutMillis, resolve, reject };
      this.openConnections();
      this.timer = setInterval(() => this.runTimer(), TIMER_INTERVAL_MILLIS);
    });
  }

  submitCall<T>(entries: SessionEntries, command: Command<T>): Promise<T> {
    return new Promise<unknown>((resolve, reject) => {
      const refusal = this.findRefusal(command);
      // A caller that repeats a refused call must not starve the event loop.
      const rejectCall = refusal === undefined ? reject : (error: Error) => setTimeout(reject, 1, error);
      const call = new Call(
        this,
        entries,
        command,
        performance.now() + this.settings.callTimeoutMillis,
        resolve,
        rejectCall,
      );
      if (refusal === undefined) this.enqueueCall(call);
      else call.failCall(refusal);
    }) as Promise<T>;
  }

  sendCalls(): void {
    this.isSendScheduled = false;
    const nowMillis = performance.now();
    let connection: Connection | undefined;
    let batchBytes = 0;
    for (const call of this.unsentCalls) {
      if (!connection || batchBytes >= MAX_BATCH_BYTES || call.lastRouter === connection.router) {
        connection?.flushOutput();
        connection = this.selectConnection(call.lastRouter, nowMillis);
        batchBytes = 0;
        if (!connection) return;
      }
      this.unsentCalls.delete(call);
      batchBytes += connection.writeCall(call, nowMillis);
    }
    connection?.flushOutput();
  }

  handleReady(): void {
    this.failedConnectionCount = 0;
    this.startup?.resolve();
    this.startup = undefined;
    this.sendCalls();
  }

  handleCallError(call: Call, errorText: string, encodedSequence?: bigint | null): void {
    if (call.isFinished) return;
    call.isAwaitingReply = false;
    if (!call.prepareRetry(errorText)) call.failCall(errorText, encodedSequence);
    else if (this.isClosed) call.failCall(CLOSED_ERROR);
    else setTimeout(() => this.enqueueCall(call), computeBackoffMillis(call.retryCount++));
  }

  handleDisconnect(connection: Connection, errorText: string): void {
    const routerCount = this.settings.routers.length;
    this.connections.delete(connection);
    this.unusedRouters.push(connection.router);
    this.lastConnectionError = errorText;
    // Every router gets one prompt attempt before the backoff starts.
    if (!connection.isReady && ++this.failedConnectionCount >= routerCount) {
      this.nextConnectionMillis = performance.now() + 2 * computeBackoffMillis(this.failedConnectionCount);
    }
    if (this.startup && /^(WRONGPASS|NOAUTH) /.test(errorText)) {
      this.passwordErrorsByRouter.set(connection.router, errorText);
      if (this.passwordErrorsByRouter.size === routerCount) this.startup.reject(new NotAppliedError(errorText));
    }
  }

  closeConnections(): void {
    this.isClosed = true;
    clearInterval(this.timer);
    for (const connection of this.connections) connection.closeSocket("the client is closed");
    for (const call of this.unfinishedCalls) call.failCall(CLOSED_ERROR);
    this.unsentCalls.clear();
  }

  private findRefusal({ argumentList }: Command<unknown>): string | undefined {
    const { maxInFlightCount } = this.settings;
    if (this.isClosed) return CLOSED_ERROR;
    if (argumentList.length > MAX_ARGUMENT_COUNT) {
      return `TOOLARGE request of ${argumentList.length} arguments exceeds the limit of ${MAX_ARGUMENT_COUNT}`;
    }
    if (this.unfinishedCalls.size < maxInFlightCount) return undefined;
    return `OVERLOADED the client has maxInFlightCount=${maxInFlightCount} unfinished calls`;
  }

  private enqueueCall(call: Call): void {
    if (call.isFinished) return;
    this.unsentCalls.add(call);
    if (!this.isSendScheduled) process.nextTick(() => this.sendCalls());
    this.isSendScheduled = true;
  }

  /** Returns a refusing connection, or that of `avoidedRouter`, only if no other one can send. */
  private selectConnection(avoidedRouter: string | undefined, nowMillis: number): Connection | undefined {
    let bestConnection: Connection | undefined;
    let bestCost = Infinity;
    for (const connection of this.connections) {
      const isAvoided = connection.router === avoidedRouter || connection.isRefusing(nowMillis);
      const cost = connection.pendingCalls.size + (isAvoided ? 2 ** 32 : 0);
      if (cost < bestCost && connection.canSendCall()) [bestConnection, bestCost] = [connection, cost];
    }
    return bestConnection;
  }

  private runTimer(): void {
    const nowMillis = performance.now();
    this.drainRefusingConnection(nowMillis);
    for (const connection of this.connections) connection.checkTimeout();
    if (nowMillis >= this.nextConnectionMillis) this.openConnections();
    if (this.startup && nowMillis >= this.startup.deadlineMillis) {
      const [passwordError] = this.passwordErrorsByRouter.values();
      this.startup.reject(new NotAppliedError(passwordError ?? this.formatUnavailableError()));
    }
    for (const call of this.unfinishedCalls) {
      if (nowMillis < call.deadlineMillis) break;
      this.unsentCalls.delete(call);
      if (call.isAwaitingReply)
        call.failCall(`TIMEOUT no reply within callTimeoutMillis=${this.settings.callTimeoutMillis}`);
      else call.failCall(call.lastErrorText ?? this.formatUnavailableError());
    }
  }

  /** Under load, a connection always has pending calls. One drains at a time, since all refuse during an outage. */
  private drainRefusingConnection(nowMillis: number): void {
    const connections = [...this.connections];
    const hasSpareRouter = this.settings.routers.length > this.settings.connectionCount;
    if (!hasSpareRouter || connections.some((connection) => connection.isDraining)) return;
    const refusing = connections.find((connection) => connection.isRefusing(nowMillis));
    if (refusing) refusing.isDraining = true;
  }

  private openConnections(): void {
    const activeCount = [...this.connections].filter((connection) => !connection.isDraining).length;
    for (const router of this.unusedRouters.splice(0, this.settings.connectionCount - activeCount)) {
      this.connections.add(new Connection(router, this));
    }
  }

  private formatUnavailableError(): string {
    const timeoutText = `callTimeoutMillis=${this.settings.callTimeoutMillis}`;
    return `UNAVAILABLE no router was ready within ${timeoutText}; last connection error: ${this.lastConnectionError}`;
  }
}
