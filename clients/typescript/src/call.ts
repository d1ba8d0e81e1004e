/** One call: where it is sent, when it is sent again, and what its answers come to. */

import type { Attempt } from "./connection.js";
import type { Endpoint } from "./endpoint.js";
import { failure, type Answer, type Request } from "./messages.js";
import { MistakeError, type Reply } from "./reply.js";

/** The flags that another address may not have. "overloaded" isn't one: a second send would only add to the load. */
const LOCAL_REASONS = ["timeout", "no_majority", "catching_up", "disk", "clock_skew", "unauthenticated", "standby"];

const SEND_COST = 10;
const MOST_CREDIT = 20 * SEND_COST;

/** Allows a second send for one call in ten, and a burst of twenty. */
export class Ration {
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

/** Goes to the best address, and to another if that fails or has used half of the time. */
export class Call {
  private readonly started = performance.now();
  private readonly mayRepeat: boolean;
  private untried: Endpoint[];
  private readonly pending = new Set<Attempt>();
  private readonly replies: Reply[] = [];
  /** Counts the answered attempts that were sent. */
  private answeredSends = 0;
  private timer: NodeJS.Timeout | undefined;

  constructor(
    private readonly request: Request,
    private readonly timeoutMs: number,
    endpoints: readonly Endpoint[],
    private readonly ration: Ration,
    private readonly done: (answer: Answer) => void,
  ) {
    this.untried = [...endpoints];
    this.mayRepeat = endpoints.length === 1;
  }

  start(): void {
    this.ration.earn();
    this.setTimer(this.timeoutMs / 2, () => this.hedge());
    this.tryNext();
  }

  private setTimer(sinceStart: number, action: () => void): void {
    // Timers count whole milliseconds of a clock that is rounded down, so one for 2 ms fires after 1 to 3.
    this.timer = setTimeout(action, Math.ceil(this.started + sinceStart - performance.now()));
  }

  private hedge(): void {
    this.setTimer(this.timeoutMs, () => this.conclude());
    this.tryNext();
  }

  private tryNext(): void {
    const { request, started, timeoutMs } = this;
    const sends = this.pending.size + this.answeredSends;
    const now = performance.now();
    const deadline = started + timeoutMs;
    if (this.untried.length === 0 || now >= deadline || sends > 1 || (sends === 1 && !this.ration.spend())) {
      return;
    }
    const endpoint = this.untried.reduce((best, other) => (other.rank() < best.rank() ? other : best));
    this.untried.splice(this.untried.indexOf(endpoint), 1);
    const attempt: Attempt = {
      endpoint,
      request,
      started,
      lateAt: now + timeoutMs / 2,
      deadline,
      onAnswer: (answer) => this.onAnswer(attempt, answer),
      sent: false,
      withdrawn: false,
    };
    this.pending.add(attempt);
    endpoint.submit(attempt);
  }

  private onAnswer(attempt: Attempt, answer: Answer): void {
    if (attempt.withdrawn) {
      return;
    }
    this.pending.delete(attempt);
    if (answer instanceof MistakeError) {
      this.end(answer);
      return;
    }
    this.replies.push(answer);
    this.answeredSends += Number(attempt.sent);
    const reasons = reasonsOf(answer);
    if (reasons.includes("overloaded")) {
      attempt.endpoint.avoid();
      this.untried = [];
    } else if (answer.missingReason !== "absent" || reasons.some((reason) => LOCAL_REASONS.includes(reason))) {
      attempt.endpoint.avoid();
      if (this.mayRepeat && attempt.sent && answer.missingReason === "unreachable") {
        this.untried.push(attempt.endpoint); // it may only have closed an idle connection
      }
      this.tryNext();
    } else {
      this.conclude();
    }
    if (this.pending.size === 0) {
      this.conclude();
    }
  }

  private conclude(): void {
    if (!this.timer) {
      return;
    }
    let sends = this.answeredSends;
    for (const { sent } of this.pending) {
      this.replies.push(failure(this.request, "timeout", sent ? "unknown" : "refused"));
      sends += Number(sent);
    }
    this.end(merge(this.request, this.replies, sends));
  }

  private end(answer: Answer): void {
    clearTimeout(this.timer);
    this.timer = undefined;
    for (const attempt of this.pending) {
      attempt.endpoint.withdraw(attempt);
    }
    this.done(answer);
  }
}

function reasonsOf(reply: Reply): string[] {
  return [...reply.features.values()].filter((feature) => "reason" in feature).map((feature) => feature.reason);
}

/** Goes by exact values first, and then by how much the reply tells. */
function merit(reply: Reply): number {
  const exact = reply.features.size - reasonsOf(reply).length;
  const tells = [reply.outcome === "stored", reply.asOf, reply.missingReason !== "unreachable"].filter(Boolean).length;
  return 4 * exact + tells;
}

/** Takes the values of the best reply, and the outcome of all together. */
function merge(request: Request, replies: Reply[], sends: number): Reply {
  const [first = failure(request, "timeout"), ...others] = replies;
  const best = others.reduce((best, other) => (merit(other) > merit(best) ? other : best), first);
  best.sends = sends;
  if (request.time) {
    const stored = replies.some((reply) => reply.outcome === "stored");
    // A retry mustn't carry a stamp that no server's clock has confirmed, or that a server has withheld.
    const doubted = sends === 0 || replies.some((reply) => reply.asOf && !reply.time);
    best.outcome = stored ? "stored" : replies.every((reply) => reply.outcome === "refused") ? "refused" : "unknown";
    best.time = request.stamped && doubted && !stored ? undefined : request.time;
    best.duplicate &&= sends === 1;
  }
  return best;
}
