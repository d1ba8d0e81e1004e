/** One connection, which carries one request at a time. */

import type { Socket } from "node:net";
import type { Call } from "./call.js";
import type { Endpoint } from "./endpoint.js";
import { formatRequest, parseResponse, type Response } from "./http.js";
import { decode, encodeRead, failure, type Answer, type Request } from "./messages.js";
import { MistakeError, type Reply } from "./reply.js";

/** An empty read shows that the server is well, and takes the token. */
const GREETING = encodeRead({ fields: {} });

/** A call's try at one address. Its times are those of performance.now(). */
export class Attempt {
  sent = false;
  sentAt = Infinity;
  answer: Answer | undefined;

  constructor(
    readonly call: Call,
    readonly endpoint: Endpoint,
    readonly lateAt: number,
  ) {}

  /** Returns what the attempt comes to if no reply follows. */
  failure(reason: string): Reply {
    return failure(this.call.request, reason, this.sent ? "unknown" : "refused");
  }

  fail(reason: string): void {
    this.call.onAnswer(this, this.failure(reason));
  }
}

/** Outlives a call's deadline and reads the late reply, since new handshakes would add to an overload. */
export class Connection {
  /** The IP address, once it is chosen. */
  record: string | undefined;
  /** Is infinite while the connection is idle. */
  due = performance.now();
  private socket: Socket | undefined;
  private received: Buffer | undefined;
  private attempt: Attempt | undefined;
  private isGreeting = false;
  private closed = false;

  constructor(private readonly endpoint: Endpoint) {
    this.dial().catch((error: unknown) => this.close(String(error)));
  }

  /** It waits for its record to accept. */
  get isConnecting(): boolean {
    return this.socket?.connecting ?? false;
  }

  isLate(now: number): boolean {
    return this.attempt !== undefined && this.attempt.lateAt < now;
  }

  take(attempt: Attempt): void {
    this.attempt = attempt;
    attempt.sent = true;
    attempt.sentAt = performance.now();
    this.send(attempt.call.request, attempt.call.deadline);
  }

  greet(): void {
    this.isGreeting = true;
    this.send(GREETING, performance.now() + 1000);
  }

  /** Ends the connection. The cause is for people, and the reason for replies. */
  close(cause: string, reason = "unreachable"): void {
    if (this.closed) {
      return;
    }
    this.closed = true;
    this.socket?.destroy();
    this.endpoint.noteClosed(this, cause, reason);
    this.attempt?.fail(reason);
  }

  private async dial(): Promise<void> {
    this.record = await this.endpoint.records.pick();
    if (this.closed) {
      return;
    }
    this.due = performance.now();
    this.socket = this.endpoint.connect(this.record, () => this.endpoint.noteConnected(this));
    this.socket.setNoDelay();
    this.socket.on("data", (data: Buffer) => this.read(data));
    this.socket.on("error", (error) => this.close(error.message));
    this.socket.on("end", () => this.close("the server closed the connection"));
  }

  private send(request: Request, deadline: number): void {
    const now = performance.now();
    this.due = deadline;
    const age = request.stamped ? `Stamp-Age-Ms: ${Math.floor(now - request.made)}\r\n` : "";
    const timeoutMs = Math.max(Math.round(deadline - now), 1);
    this.socket?.write(formatRequest(`${request.target}${timeoutMs}`, this.endpoint.headers + age, request.body));
  }

  private read(data: Buffer): void {
    this.received = this.received ? Buffer.concat([this.received, data]) : data;
    let response: Response | undefined;
    try {
      response = parseResponse(this.received);
    } catch (error) {
      this.close(String(error));
    }
    if (!response || this.closed) {
      return;
    }
    const attempt = this.attempt;
    this.received = this.attempt = undefined;
    this.due = Infinity;
    if (this.isGreeting) {
      this.readGreeting(response);
    } else if (attempt) {
      this.finish(response);
      attempt.call.onAnswer(attempt, decode(attempt.call.request, response));
    } else {
      this.close("the server spoke out of turn");
    }
  }

  private readGreeting(response: Response): void {
    this.isGreeting = false;
    const answer = decode(GREETING, response);
    if (answer instanceof MistakeError) {
      this.close(answer.message);
    } else if (!answer.asOf) {
      this.close(`status ${response.status}, ${answer.missingReason}`, answer.missingReason);
    } else {
      this.endpoint.noteGreeted(this, answer.asOf, response.isLast);
      this.finish(response);
    }
  }

  private finish(response: Response): void {
    if (response.isLast) {
      this.close("the server asked for a new connection");
    } else {
      this.endpoint.noteIdle(this);
    }
  }
}
