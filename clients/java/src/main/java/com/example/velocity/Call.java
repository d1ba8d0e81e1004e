package com.example.velocity;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Condition;

/**
 * One call. It goes to the best address, and to another if that fails or has used half of the time. The client's lock
 * guards it.
 */
final class Call {
  /** What a server allows a stamp for its way. */
  private static final long PROMPT_MILLIS = 250;

  final Request request;
  final long deadline;
  /** Nothing more may be sent. */
  boolean over;
  private final long hedgeAfter;
  private final List<Endpoint> untried;
  private final boolean mayRepeat;
  private final State state;
  private final Condition ended;
  private final List<Attempt> attempts = new ArrayList<>(2);

  Call(Request request, Duration timeout, List<Endpoint> endpoints, State state, Condition ended) {
    this.request = request;
    this.deadline = request.made() + timeout.toNanos();
    this.hedgeAfter = timeout.toNanos() / 2;
    this.untried = new ArrayList<>(endpoints);
    this.mayRepeat = endpoints.size() == 1;
    this.state = state;
    this.ended = ended;
  }

  /** Releases the lock while it waits. An interrupt ends the call as its deadline would, and stays set. */
  Answer run() {
    try {
      state.ration.earn();
      tryNext();
      if (!endsBy(request.made() + hedgeAfter)) {
        tryNext();
        endsBy(deadline);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      over = true;
    }
    return result();
  }

  private boolean endsBy(long time) throws InterruptedException {
    long left = time - System.nanoTime();
    while (!over && left > 0) {
      left = ended.awaitNanos(left);
    }
    return over;
  }

  private void tryNext() {
    int sends = 0;
    for (Attempt attempt : attempts) {
      sends += attempt.sent || attempt.answer == null ? 1 : 0;
    }
    long now = System.nanoTime();
    if (untried.isEmpty() || now - deadline >= 0 || sends > 1 || (sends == 1 && !state.ration.spend())) {
      return;
    }
    Endpoint best = untried.get(0);
    for (Endpoint other : untried.subList(1, untried.size())) {
      best = other.rank() < best.rank() ? other : best;
    }
    untried.remove(best);
    Attempt attempt = new Attempt(this, best, now + hedgeAfter);
    attempts.add(attempt);
    best.submit(attempt);
  }

  void onAnswer(Attempt attempt, Answer answer) {
    attempt.answer = answer;
    if (request.stamped() && answer instanceof Reply reply) {
      if (cameTooLate(attempt, reply)) {
        attempt.answer = request.failure("timeout", false);
      } else {
        state.trust.note(request, reply);
      }
    }
    if (over) {
      return;
    }
    if (attempt.answer instanceof Reply reply) {
      onReply(attempt, reply);
    } else {
      untried.clear();
      over = !request.isEvent() || !awaitsAnswer(true);
    }
    over |= !awaitsAnswer(false);
    if (over) {
      ended.signal();
    }
  }

  private void onReply(Attempt attempt, Reply reply) {
    List<String> reasons = Decoder.reasons(reply.features().values());
    if (reasons.contains("overloaded")) {
      attempt.endpoint.avoid();
      untried.clear(); // a second send would only add to the load
    } else if (!reply.missingReason().equals("absent") || !Collections.disjoint(Decoder.FAULTS, reasons)) {
      attempt.endpoint.avoid();
      if (mayRepeat && attempt.sent && reply.missingReason().equals("unreachable")) {
        untried.add(attempt.endpoint); // it may only have closed an idle connection
      }
      tryNext();
    } else {
      over = true;
    }
  }

  private boolean awaitsAnswer(boolean onlyIfSent) {
    for (Attempt attempt : attempts) {
      if (attempt.answer == null && (attempt.sent || !onlyIfSent)) {
        return true;
      }
    }
    return false;
  }

  /** Reports that a server has refused a stamp for its slow way, and not for a wrong clock. */
  private boolean cameTooLate(Attempt attempt, Reply reply) {
    if (reply.outcome() != Outcome.REFUSED || !ClockTrust.withholdsTime(reply)) {
      return false;
    }
    long asked = NANOSECONDS.toMillis(attempt.sentAt) + request.clockOffset();
    long answered = NANOSECONDS.toMillis(System.nanoTime()) + request.clockOffset();
    return answered - asked > PROMPT_MILLIS && ClockTrust.clocksAgree(reply.asOf().orElseThrow(), asked, answered);
  }

  /** Takes the values of the best reply, and the outcome of all together. */
  private Answer result() {
    Reply best = null;
    Answer mistake = null;
    Outcome outcome = request.isEvent() ? Outcome.REFUSED : null;
    boolean withheld = false;
    int sends = 0;
    for (Attempt attempt : attempts) {
      sends += attempt.sent ? 1 : 0;
      Answer answer = attempt.answer == null ? attempt.failure("timeout") : attempt.answer;
      if (answer instanceof Reply reply) {
        best = best == null || merit(reply) > merit(best) ? reply : best;
        outcome = reply.outcome() == Outcome.STORED || outcome == Outcome.REFUSED ? reply.outcome() : outcome;
        withheld |= ClockTrust.withholdsTime(reply);
      } else if (mistake == null) {
        mistake = answer;
      }
    }
    // A mistake says that nothing was stored, which must hold of the other send too.
    if (mistake != null && (outcome == null || outcome == Outcome.REFUSED)) {
      return mistake;
    }
    best = best == null ? request.failure("timeout", false) : best;
    boolean isSure = !request.stamped() || outcome == Outcome.STORED || (state.trust.vouchesFor(request) && !withheld);
    return new Reply(
        outcome,
        best.features(),
        best.windows(),
        best.since(),
        best.missingReason(),
        state.outage.note(request, best),
        best.warnings(),
        best.asOf(),
        Optional.ofNullable(isSure ? request.time() : null),
        best.duplicate() && sends == 1,
        sends);
  }

  /** Goes by exact values first, and then by how much the reply tells. */
  private static int merit(Reply reply) {
    int exact = reply.features().size() - Decoder.reasons(reply.features().values()).size();
    return 4 * exact
        + (reply.outcome() == Outcome.STORED ? 1 : 0)
        + (reply.asOf().isPresent() ? 1 : 0)
        + (reply.missingReason().equals("unreachable") ? 0 : 1);
  }
}
