/** One call: where it is sent, when it is sent again, and what its answers come to. */

import { Attempt } from "./connection.js";
import type { Endpoint } from "./endpoint.js";
import { failure, FAULTS, reasonsOf, type Answer, type Request } from "./messages.js";
import { MistakeError, Reply } from "./reply.js";
import { clockOffset, clocksAgree, withholdsTime, type State } from "./state.js";

/** What a server allows a stamp for its way. */
const PROMPT_MS = 250;

/** Goes to the best address, and to another if that fails or has used half of the time. */
export class Call {
  readonly deadline: number;
  /** Nothing more may be sent. */
  over = false;
  private readonly mayRepeat: boolean;
  private untried: Endpoint[];
  private readonly attempts: Attempt[] = [];
  private timers: NodeJS.Timeout[] = [];

  constructor(
    readonly request: Request,
    private readonly timeoutMs: number,
    endpoints: readonly Endpoint[],
    private readonly state: State,
    private readonly done: (answer: Answer) => void,
  ) {
    this.deadline = request.made + timeoutMs;
    this.untried = [...endpoints];
    this.mayRepeat = endpoints.length === 1;
  }

  start(): void {
    this.state.ration.earn();
    const left = this.deadline - performance.now();
    this.timers = [
      setTimeout(() => this.tryNext(), Math.max(Math.ceil(left - this.timeoutMs / 2), 1)),
      setTimeout(() => this.expire(), Math.max(Math.floor(left), 1)),
    ];
    this.tryNext();
  }

  onAnswer(attempt: Attempt, answer: Answer): void {
    if (this.request.stamped && answer instanceof Reply) {
      answer = cameTooLate(attempt, answer) ? failure(this.request, "timeout") : answer;
      this.state.trust.note(this.request, answer);
    }
    attempt.answer = answer;
    if (this.over) {
      return;
    }
    if (answer instanceof MistakeError) {
      this.untried = [];
      if (!(this.request.time && this.awaitsReply())) {
        this.end();
      }
    } else {
      this.onReply(attempt, answer);
    }
    if (this.attempts.every((other) => other.answer)) {
      this.end();
    }
  }

  private onReply(attempt: Attempt, reply: Reply): void {
    const reasons = reasonsOf(reply.features.values());
    if (reasons.includes("overloaded")) {
      attempt.endpoint.avoid();
      this.untried = []; // a second send would only add to the load
    } else if (reply.missingReason !== "absent" || reasons.some((reason) => FAULTS.includes(reason))) {
      attempt.endpoint.avoid();
      if (this.mayRepeat && attempt.sent && reply.missingReason === "unreachable") {
        this.untried.push(attempt.endpoint); // it may only have closed an idle connection
      }
      this.tryNext();
    } else {
      this.end();
    }
  }

  private tryNext(): void {
    const sends = this.attempts.filter((attempt) => attempt.sent || !attempt.answer).length;
    const now = performance.now();
    if (this.untried.length === 0 || now >= this.deadline || sends > 1 || (sends === 1 && !this.state.ration.spend())) {
      return;
    }
    const endpoint = this.untried.reduce((best, other) => (other.rank() < best.rank() ? other : best));
    this.untried.splice(this.untried.indexOf(endpoint), 1);
    const attempt = new Attempt(this, endpoint, now + this.timeoutMs / 2);
    this.attempts.push(attempt);
    endpoint.submit(attempt);
  }

  private awaitsReply(): boolean {
    return this.attempts.some((attempt) => attempt.sent && !attempt.answer);
  }

  /** Is called early, since timers count whole milliseconds. While a reply can come, it polls until the deadline. */
  private expire(): void {
    if (!this.over && this.awaitsReply() && performance.now() < this.deadline) {
      setImmediate(() => this.expire());
    } else {
      this.end();
    }
  }

  private end(): void {
    if (!this.over) {
      this.over = true;
      this.timers.forEach(clearTimeout);
      this.done(this.result());
    }
  }

  /** Takes the values of the best reply, and the outcome of all together. */
  private result(): Answer {
    const { request, state } = this;
    const answers = this.attempts.map((attempt) => attempt.answer ?? attempt.failure("timeout"));
    const replies = answers.filter((answer) => answer instanceof Reply);
    const refused = replies.every((reply) => (reply.outcome ?? "refused") === "refused");
    const mistake = answers.find((answer) => answer instanceof MistakeError);
    // A mistake says that nothing was stored, which must hold of the other send too.
    if (mistake && refused) {
      return mistake;
    }
    const [first = failure(request, "timeout"), ...others] = replies;
    const best = others.reduce((best, other) => (merit(other) > merit(best) ? other : best), first);
    best.sends = this.attempts.filter((attempt) => attempt.sent).length;
    best.missingAgeMs = state.outage.note(request, best);
    if (request.time) {
      const stored = replies.some((reply) => reply.outcome === "stored");
      const isSure = !request.stamped || stored || (state.trust.vouchesFor(request) && !replies.some(withholdsTime));
      best.outcome = stored ? "stored" : refused ? "refused" : "unknown";
      best.time = isSure ? request.time : undefined;
      best.duplicate &&= best.sends === 1;
    }
    return best;
  }
}

/** Reports that a server has refused a stamp for its slow way, and not for a wrong clock. */
function cameTooLate({ call, sentAt }: Attempt, { outcome, time, asOf }: Reply): boolean {
  if (outcome !== "refused" || time || !asOf) {
    return false;
  }
  const now = performance.now();
  const offset = clockOffset(call.request);
  return now - sentAt > PROMPT_MS && clocksAgree(asOf, sentAt + offset, now + offset);
}

/** Goes by exact values first, and then by how much the reply tells. */
function merit(reply: Reply): number {
  const exact = reply.features.size - reasonsOf(reply.features.values()).length;
  const tells = [reply.outcome === "stored", reply.asOf, reply.missingReason !== "unreachable"].filter(Boolean).length;
  return 4 * exact + tells;
}
