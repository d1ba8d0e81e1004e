/** The connections to one address. */

import net from "node:net";
import tls from "node:tls";
import { Connection, type Attempt } from "./connection.js";
import { failure } from "./messages.js";

const SPARE_CONNECTIONS = 2;
const MAX_CONNECTIONS = 64;
const REDIAL_MS = 250;
/** After a failure, calls prefer other addresses for this long. */
const AVOID_MS = 1000;

/** Keeps spare connections open, so that no call has to wait for a handshake, and hands attempts to them. */
export class Endpoint {
  readonly headers: string;
  private readonly host: string;
  private readonly port: number;
  private readonly opening = new Set<Connection>();
  private readonly open = new Set<Connection>();
  private idle: Connection[] = [];
  private readonly waiting = new Set<Attempt>();
  /** Set from a failure to connect until the next try. */
  private downReason: string | undefined;
  private redial: NodeJS.Timeout | undefined;
  private avoidUntil = -Infinity;
  private dispatching = false;
  private closed = false;
  private firstContact: { resolve(): void; reject(cause: Error): void } | undefined;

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
    this.headers = `Host: ${address}\r\n` + (token ? `Authorization: Bearer ${token}\r\n` : "");
  }

  /** Settles when the first connection has opened or failed. */
  start(): Promise<void> {
    return new Promise((resolve, reject) => {
      this.firstContact = { resolve, reject };
      this.dispatch();
    });
  }

  /** Is least for the address that is likeliest to answer well. */
  rank(): number {
    const now = performance.now();
    const troubled = now < this.avoidUntil || [...this.open].some((connection) => connection.isLate(now));
    return (this.open.size === 0 ? 4 : 0) + (troubled ? 2 : 0) + (this.idle.length === 0 ? 1 : 0);
  }

  avoid(): void {
    this.avoidUntil = performance.now() + AVOID_MS;
  }

  submit(attempt: Attempt): void {
    this.waiting.add(attempt);
    this.dispatch();
  }

  /** Makes sure that an attempt which hasn't been sent never is. */
  withdraw(attempt: Attempt): void {
    attempt.withdrawn = true;
    this.waiting.delete(attempt);
  }

  close(): void {
    this.closed = true;
    for (const connection of [...this.opening, ...this.open]) {
      connection.close("the client is closed");
    }
    clearTimeout(this.redial);
  }

  noteIdle(connection: Connection): void {
    this.opening.delete(connection);
    this.open.add(connection);
    this.idle.push(connection);
    this.firstContact?.resolve();
    this.firstContact = undefined;
    this.dispatch();
  }

  noteClosed(connection: Connection, cause: string, reason: string): void {
    if (this.opening.delete(connection)) {
      this.downReason = reason;
      this.redial ??= setTimeout(() => this.allowDialing(), REDIAL_MS);
      this.firstContact?.reject(new Error(`${this.address}: ${cause}`));
      this.firstContact = undefined;
    }
    this.open.delete(connection);
    this.idle = this.idle.filter((other) => other !== connection);
    this.dispatch();
  }

  private allowDialing(): void {
    this.downReason = undefined;
    this.redial = undefined;
    this.dispatch();
  }

  /** Sends or fails the waiting attempts that it can, and opens the connections that are lacking. */
  private dispatch(): void {
    if (this.dispatching) {
      return; // an attempt has just been turned down, and the loop below goes on
    }
    this.dispatching = true;
    const mayDial = !this.closed && !this.downReason;
    for (const attempt of this.waiting) {
      const connection = this.closed ? undefined : this.idle.pop();
      if (!connection && (mayDial || this.open.size > 0)) {
        break;
      }
      this.waiting.delete(attempt);
      if (connection) {
        connection.take(attempt);
      } else {
        attempt.onAnswer(failure(attempt.request, this.downReason ?? "unreachable"));
      }
    }
    this.dispatching = false;
    const wanted = Math.min(SPARE_CONNECTIONS + this.waiting.size - this.idle.length, MAX_CONNECTIONS - this.open.size);
    while (mayDial && this.opening.size < wanted) {
      this.opening.add(new Connection(this, this.dial()));
    }
  }

  private dial(): net.Socket {
    const { host, port, secureContext } = this;
    if (!secureContext) {
      return net.connect({ host, port });
    }
    return tls.connect({ host, port, secureContext, servername: net.isIP(host) ? undefined : host });
  }
}
