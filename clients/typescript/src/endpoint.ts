/** The connections to one address. */

import net from "node:net";
import tls from "node:tls";
import { Connection, type Attempt } from "./connection.js";
import { Records } from "./records.js";

const SPARE_CONNECTIONS = 2;
const MAX_CONNECTIONS = 64;
const FIRST_BACKOFF_MS = 50;
const LAST_BACKOFF_MS = 500;
/** After a failure, calls prefer other addresses for this long. */
const AVOID_MS = 1000;
/** A connection is closed once it is this far overdue. */
const STALL_MS = 5000;
/** A record has this long to accept, if another is left to try. */
const NEXT_RECORD_MS = 1000;
/** A dial that has taken this long holds up no other. */
const NEXT_DIAL_MS = 1000;
const SWEEP_MS = 500;

/**
 * Keeps spare connections open, so that no call has to wait for a handshake, and hands attempts to them.
 * It dials for all waiting attempts at once, but makes one dial at a time while the address is failing or stalled.
 * If a dial fails it tries the host's next record, and after the last it backs off.
 * It leaves it to the server to close idle connections, since the next burst may need them.
 */
export class Endpoint {
  readonly headers: string;
  readonly records: Records;
  private readonly host: string;
  private readonly port: number;
  /** With when each began. */
  private readonly dials = new Map<Connection, number>();
  /** The dials that are still expected to succeed. */
  private readonly awaited = new Set<Connection>();
  private dialsWork = false;
  /** When a dial's end last showed whether they do. */
  private judgedAt = -Infinity;
  private answeredAt = -Infinity;
  private readonly open = new Set<Connection>();
  private readonly idle: Connection[] = [];
  private readonly waiting = new Set<Attempt>();
  /** In this round of the records. */
  private failedDials = 0;
  private backoffMs = FIRST_BACKOFF_MS;
  /** No spare connection is opened until this has fired. */
  private resting: NodeJS.Timeout | undefined;
  /** Nor is any other, while this is set. */
  private downReason: string | undefined;
  /** The server ends each connection with its first reply. */
  private draining = false;
  private avoidUntil = -Infinity;
  private sweeper: NodeJS.Timeout | undefined;
  private dispatching = false;
  private closed = false;
  private firstContact: { resolve(asOf: Date): void; reject(cause: Error): void } | undefined;

  constructor(
    private readonly address: string,
    private readonly secureContext: tls.SecureContext | undefined,
    token: string | undefined,
  ) {
    const [, bracketed, plain, port] = /^(?:\[([\w:.]+)\]|([\w.-]+)):(\d{1,5})$/.exec(address) ?? [];
    const host = bracketed ?? plain;
    if (!host || Number(port) > 65535) {
      throw new TypeError(`the address "${address}" isn't HOST:PORT`);
    }
    this.host = host;
    this.port = Number(port);
    this.records = new Records(host);
    this.headers = `Host: ${address}\r\n` + (token ? `Authorization: Bearer ${token}\r\n` : "");
  }

  /** Gives the server's clock once it has answered, and rejects if it doesn't. */
  start(): Promise<Date> {
    return new Promise((resolve, reject) => {
      this.firstContact = { resolve, reject };
      this.sweeper = setInterval(() => this.sweep(), SWEEP_MS);
      this.dispatch();
    });
  }

  /** Is least for the address that is likeliest to answer well. */
  rank(): number {
    const now = performance.now();
    const troubled = this.draining || now < this.avoidUntil || [...this.open].some((connection) => connection.isLate(now));
    return (this.open.size === 0 && !this.draining ? 4 : 0) + (troubled ? 2 : 0) + (this.idle.length === 0 ? 1 : 0);
  }

  avoid(): void {
    this.avoidUntil = performance.now() + AVOID_MS;
  }

  submit(attempt: Attempt): void {
    this.waiting.add(attempt);
    this.dispatch();
  }

  close(): void {
    this.closed = true;
    clearTimeout(this.resting);
    clearInterval(this.sweeper);
    for (const connection of this.connections()) {
      connection.close("the client is closed");
    }
  }

  connect(record: string, onConnected: () => void): net.Socket {
    const { host, port, secureContext } = this;
    if (!secureContext) {
      return net.connect({ host: record, port }, onConnected);
    }
    return tls.connect({ host: record, port, secureContext, servername: net.isIP(host) ? undefined : host }, onConnected);
  }

  noteConnected(connection: Connection): void {
    const attempt = this.draining ? this.firstWaiting() : undefined; // a greeting would use the connection up
    if (!attempt) {
      connection.greet();
      return;
    }
    this.noteGoodDial(connection);
    this.open.add(connection);
    this.waiting.delete(attempt);
    connection.take(attempt);
    this.dispatch();
  }

  noteGreeted(connection: Connection, asOf: Date, isLast: boolean): void {
    this.noteGoodDial(connection);
    if (isLast) {
      this.draining = true;
      this.records.noteFailure(connection.record);
      this.rest();
    }
    this.firstContact?.resolve(asOf);
    this.firstContact = undefined;
  }

  noteIdle(connection: Connection): void {
    if (!this.open.has(connection)) {
      this.open.add(connection);
      this.backoffMs = FIRST_BACKOFF_MS;
    }
    this.draining = false;
    this.answeredAt = performance.now();
    this.idle.push(connection);
    this.dispatch();
  }

  noteClosed(connection: Connection, cause: string, reason: string): void {
    if (this.dials.has(connection)) {
      this.noteFailedDial(connection, cause, reason);
    }
    this.open.delete(connection);
    if (this.idle.includes(connection)) {
      this.idle.splice(this.idle.indexOf(connection), 1);
      this.rest(); // a full server may have needed its place
    }
    this.dispatch();
  }

  private noteGoodDial(connection: Connection): void {
    this.dials.delete(connection);
    this.awaited.delete(connection);
    this.dialsWork = true;
    this.judgedAt = performance.now();
    this.failedDials = 0;
  }

  private noteFailedDial(connection: Connection, cause: string, reason: string): void {
    const began = this.dials.get(connection) ?? -Infinity;
    this.records.noteFailure(connection.record);
    this.dials.delete(connection);
    this.awaited.delete(connection);
    if (began < this.judgedAt) {
      return; // dials that overlap count once
    }
    this.dialsWork = false;
    this.judgedAt = performance.now();
    this.awaited.clear();
    if (this.hasAnotherRecord() && !this.closed) {
      this.failedDials++;
      return;
    }
    this.failedDials = 0;
    this.draining = false;
    this.downReason = reason;
    this.rest();
    this.firstContact?.reject(new Error(`${this.address}: ${cause}`));
    this.firstContact = undefined;
  }

  private hasAnotherRecord(): boolean {
    return this.failedDials + 1 < this.records.size;
  }

  private rest(): void {
    if (!this.resting && !this.closed) {
      this.resting = setTimeout(() => this.wake(), (this.backoffMs * (1 + Math.random())) / 2);
      this.backoffMs = Math.min(2 * this.backoffMs, LAST_BACKOFF_MS);
    }
  }

  private wake(): void {
    this.resting = this.downReason = undefined;
    this.dispatch();
  }

  private connections(): Connection[] {
    return [...this.open, ...this.dials.keys()];
  }

  /** Drops the attempts before it whose calls are over. */
  private firstWaiting(): Attempt | undefined {
    for (const attempt of this.waiting) {
      if (!attempt.call.over) {
        return attempt;
      }
      this.waiting.delete(attempt);
    }
    return undefined;
  }

  /** Sends or fails the waiting attempts that it can, and opens the connections that are lacking. */
  private dispatch(): void {
    if (this.dispatching) {
      return; // an attempt has just failed, and the loop below goes on
    }
    this.dispatching = true;
    const mayDial = !this.closed && !this.downReason;
    for (let attempt = this.firstWaiting(); attempt; attempt = this.firstWaiting()) {
      const connection = this.closed ? undefined : this.idle.pop();
      if (!connection && (mayDial || this.open.size > 0)) {
        break;
      }
      this.waiting.delete(attempt);
      if (connection) {
        connection.take(attempt);
      } else {
        attempt.fail(this.downReason ?? "unreachable");
      }
    }
    this.dispatching = false;
    if (mayDial) {
      this.dial();
    }
  }

  private dial(): void {
    let lacking = this.waiting.size + (this.resting ? 0 : SPARE_CONNECTIONS) - this.idle.length;
    let room = MAX_CONNECTIONS - this.open.size - this.dials.size;
    if (room > 0 && lacking > this.awaited.size && (!this.dialsWork || this.isStalled())) {
      lacking = 1;
    }
    for (; room > 0 && lacking > this.awaited.size; room--) {
      const connection = new Connection(this);
      this.dials.set(connection, performance.now());
      this.awaited.add(connection);
    }
  }

  /** Reports that a reply has become late since the last one came. */
  private isStalled(): boolean {
    const now = performance.now();
    return [...this.open].some((connection) => connection.isLate(now) && !connection.isLate(this.answeredAt));
  }

  /** Closes the connections that have stalled, and stops waiting for slow dials. */
  private sweep(): void {
    const now = performance.now();
    for (const connection of this.connections()) {
      const isHurried = connection.isConnecting && this.hasAnotherRecord();
      if (now > connection.due + (isHurried ? NEXT_RECORD_MS : STALL_MS)) {
        connection.close("the server doesn't answer");
      }
    }
    for (const [connection, began] of this.dials) {
      if (now > began + NEXT_DIAL_MS && this.awaited.delete(connection)) {
        this.records.noteFailure(connection.record);
        this.dialsWork &&= began < this.judgedAt;
      }
    }
    this.dispatch();
  }
}
