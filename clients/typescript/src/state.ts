/** What a client remembers from one call to the next. */

import type { Request } from "./messages.js";
import type { Reply } from "./reply.js";

const SEND_COST = 10;
const MOST_CREDIT = 20 * SEND_COST;
const MOST_STEP_MS = 250;

/** Allows a second send for one call in ten, and a burst of twenty. */
class Ration {
  private credit = MOST_CREDIT;

  earn(): void {
    this.credit = Math.min(this.credit + 1, MOST_CREDIT);
  }

  spend(): boolean {
    if (this.credit < SEND_COST) {
      return false;
    }
    this.credit -= SEND_COST;
    return true;
  }
}

/** Decides whether a stamp that wasn't stored may be handed out. A retry gives it as a time, which nobody checks. */
class ClockTrust {
  /** The wall clock less the monotonic one, when a server last agreed with it. */
  offset: number | undefined;

  note(request: Request, reply: Reply): void {
    if (reply.outcome === "stored") {
      this.offset = clockOffset(request);
    } else if (withholdsTime(reply)) {
      this.offset = undefined;
    }
  }

  vouchesFor(request: Request): boolean {
    return this.offset !== undefined && Math.abs(clockOffset(request) - this.offset) <= MOST_STEP_MS;
  }
}

/** Returns the wall clock less the monotonic one, as they were at a request's stamp. */
export function clockOffset({ time, made }: Request): number {
  return Number(time) - made;
}

export function withholdsTime(reply: Reply): boolean {
  return reply.asOf !== undefined && reply.time === undefined;
}

/** Compares a server's clock with this machine's, which was read before and after it. */
export function clocksAgree(asOf: Date, asked: number, answered: number): boolean {
  return asked - 1000 <= asOf.getTime() && asOf.getTime() <= answered + 1000;
}

/** Knows for how long calls have gone without an answer. */
class Outage {
  private since = Infinity;

  /** Returns the age, in milliseconds, of what a call's reply lacks. */
  note(request: Request, reply: Reply): number {
    if (reply.missingReason === "absent") {
      this.since = Infinity;
      return 0;
    }
    this.since = Math.min(this.since, request.made);
    return Math.round(performance.now() - this.since);
  }
}

export class State {
  readonly ration = new Ration();
  readonly trust = new ClockTrust();
  readonly outage = new Outage();
}
