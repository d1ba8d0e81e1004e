/** One connection, which carries one request at a time. */

import type { Socket } from "node:net";
import type { Endpoint } from "./endpoint.js";
import { formatRequest, parseResponse, type Response } from "./http.js";
import { decode, encodeRead, failure, type Answer, type Request } from "./messages.js";
import { MistakeError } from "./reply.js";

/** A connection is closed once it is this far overdue. */
const STALL_MS = 5000;
const CLOCK_TOLERANCE_MS = 1000;

/** An empty read checks the token, and its as_of gives the server's clock. */
const GREETING = encodeRead({ fields: {} });

/** A call's try at one address. Its times are those of performance.now(). */
export interface Attempt {
  endpoint: Endpoint;
  request: Request;
  /** When the call began, and so when any stamp was taken. */
  started: number;
  lateAt: number;
  deadline: number;
  onAnswer(answer: Answer): void;
  sent: boolean;
  withdrawn: boolean;
}

/** Outlives a call's deadline and reads the late reply, since new handshakes would add to an overload. */
export class Connection {
  private received: Buffer | undefined;
  private attempt: Attempt | undefined;
  private isGreeting = false;
  private greetedAt = -Infinity;
  /** The server's clock less performance.now(). */
  private clockOffset = 0;
  private due = Infinity;
  private closed = false;
  private readonly watchdog = setInterval(() => this.checkForStall(), 1000);

  /** The socket may still be connecting. It holds the greeting back until then. */
  constructor(
    private readonly endpoint: Endpoint,
    private readonly socket: Socket,
  ) {
    socket.setNoDelay();
    socket.on("data", (data: Buffer) => this.read(data));
    socket.on("error", (error) => this.close(error.message));
    socket.on("end", () => this.close("the server closed the connection"));
    this.greet();
  }

  isLate(now: number): boolean {
    return this.attempt !== undefined && this.attempt.lateAt < now;
  }

  /** Sends an attempt, unless a fresh reading of the server's clock contradicts its stamp. */
  take(attempt: Attempt): void {
    this.attempt = attempt;
    if (attempt.withdrawn) {
      this.finish();
    } else if (this.acceptsTime(attempt)) {
      attempt.sent = true;
      this.send(attempt.request, attempt.deadline);
    } else if (this.greetedAt < attempt.started) {
      this.greet();
    } else {
      this.finish(failure(attempt.request, "clock_skew"));
    }
  }

  /** Ends the connection. The cause is for people, and the reason for replies. */
  close(cause: string, reason = "unreachable"): void {
    if (this.closed) {
      return;
    }
    this.closed = true;
    clearInterval(this.watchdog);
    this.socket.destroy();
    this.endpoint.noteClosed(this, cause, reason);
    this.attempt?.onAnswer(failure(this.attempt.request, reason, this.attempt.sent ? "unknown" : "refused"));
  }

  private checkForStall(): void {
    if (performance.now() > this.due + STALL_MS) {
      this.close("the server doesn't answer");
    }
  }

  private acceptsTime({ request: { time, stamped }, started }: Attempt): boolean {
    return !time || !stamped || Math.abs(time.getTime() - started - this.clockOffset) <= CLOCK_TOLERANCE_MS;
  }

  private send(request: Request, deadline: number): void {
    this.due = deadline;
    const timeoutMs = Math.max(Math.round(deadline - performance.now()), 1);
    this.socket.write(formatRequest(`${request.target}${timeoutMs}`, this.endpoint.headers, request.body));
  }

  private greet(): void {
    this.isGreeting = true;
    this.send(GREETING, performance.now() + 1000);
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
    this.received = undefined;
    if (this.isGreeting) {
      this.readGreeting(response);
    } else if (this.attempt) {
      this.finish(decode(this.attempt.request, response.status, response.body), response.isLast);
    } else {
      this.close("the server spoke out of turn");
    }
  }

  private readGreeting(response: Response): void {
    this.isGreeting = false;
    const answer = decode(GREETING, response.status, response.body);
    if (answer instanceof MistakeError) {
      this.close(answer.message);
    } else if (!answer.asOf) {
      this.close(`status ${response.status}, ${answer.missingReason}`, answer.missingReason);
    } else if (response.isLast) {
      this.close("the server keeps no connection open");
    } else {
      this.greetedAt = performance.now();
      this.clockOffset = answer.asOf.getTime() - this.greetedAt;
      if (this.attempt) {
        this.take(this.attempt);
      } else {
        this.finish();
      }
    }
  }

  private finish(answer?: Answer, isLast = false): void {
    const attempt = this.attempt;
    this.attempt = undefined;
    this.due = Infinity;
    if (isLast) {
      this.close("the server asked for a new connection");
    } else {
      this.endpoint.noteIdle(this);
    }
    if (answer) {
      attempt?.onAnswer(answer);
    }
  }
}
