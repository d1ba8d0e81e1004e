package com.example.velocity;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Condition;

/**
 * One call. It goes to the best address, and to another if that fails or has used half of the time. The client's lock
 * guards it.
 */
final class Call {
  /** The flags that another address may not have. "overloaded" isn't one: a second send would only add to the load. */
  private static final Set<String> LOCAL_REASONS =
      Set.of("timeout", "no_majority", "catching_up", "disk", "clock_skew", "unauthenticated", "standby");

  final Request request;
  final long started = System.nanoTime();
  final long deadline;
  private final long hedgeAfter;
  private final List<Endpoint> untried;
  private final boolean mayRepeat;
  private final Ration ration;
  private final Condition ended;

  private final List<Attempt> pending = new ArrayList<>(2);
  private final List<Reply> replies = new ArrayList<>(2);
  /** Counts the attempts that were sent and are no longer pending. */
  private int sends;
  private Answer result;

  Call(Request request, Duration timeout, List<Endpoint> endpoints, Ration ration, Condition ended) {
    this.request = request;
    this.deadline = started + timeout.toNanos();
    this.hedgeAfter = timeout.toNanos() / 2;
    this.untried = new ArrayList<>(endpoints);
    this.mayRepeat = endpoints.size() == 1;
    this.ration = ration;
    this.ended = ended;
  }

  /** Releases the lock while it waits. An interrupt ends the call as its deadline would, and stays set. */
  Answer run() {
    ration.earn();
    tryNext();
    try {
      if (!endsBy(started + hedgeAfter)) {
        tryNext();
        endsBy(deadline);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    conclude();
    return result;
  }

  private boolean endsBy(long time) throws InterruptedException {
    long left = time - System.nanoTime();
    while (result == null && left > 0) {
      left = ended.awaitNanos(left);
    }
    return result != null;
  }

  private void tryNext() {
    int inPlay = pending.size() + sends;
    long now = System.nanoTime();
    if (untried.isEmpty() || now - deadline >= 0 || inPlay > 1 || (inPlay == 1 && !ration.spend())) {
      return;
    }
    Endpoint best = untried.get(0);
    for (Endpoint other : untried.subList(1, untried.size())) {
      best = other.rank() < best.rank() ? other : best;
    }
    untried.remove(best);
    Attempt attempt = new Attempt(this, best, now + hedgeAfter);
    pending.add(attempt);
    best.submit(attempt);
  }

  void onAnswer(Attempt attempt, Answer answer) {
    pending.remove(attempt);
    sends += attempt.sent ? 1 : 0;
    if (!(answer instanceof Reply reply)) {
      end(answer);
      return;
    }
    replies.add(reply);
    List<String> reasons = reasons(reply);
    if (reasons.contains("overloaded")) {
      attempt.endpoint.avoid();
      untried.clear();
    } else if (!reply.missingReason().equals("absent") || !Collections.disjoint(LOCAL_REASONS, reasons)) {
      attempt.endpoint.avoid();
      if (mayRepeat && attempt.sent && reply.missingReason().equals("unreachable")) {
        untried.add(attempt.endpoint); // it may only have closed an idle connection
      }
      tryNext();
    } else {
      conclude();
    }
    if (pending.isEmpty()) {
      conclude();
    }
  }

  private void conclude() {
    if (result != null) {
      return;
    }
    for (Attempt attempt : pending) {
      replies.add(attempt.failure("timeout"));
      sends += attempt.sent ? 1 : 0;
    }
    if (replies.isEmpty()) {
      replies.add(request.failure("timeout", false));
    }
    end(merge());
  }

  private void end(Answer answer) {
    result = answer;
    for (Attempt attempt : pending) {
      attempt.endpoint.withdraw(attempt);
    }
    ended.signal();
  }

  /** Takes the values of the best reply, and the outcome of all together. */
  private Reply merge() {
    Reply best = replies.get(0);
    Outcome outcome = best.outcome();
    // A retry mustn't carry a stamp that no server's clock has confirmed, or that a server has withheld.
    boolean doubted = sends == 0;
    for (Reply reply : replies) {
      best = merit(reply) > merit(best) ? reply : best;
      outcome = reply.outcome() == Outcome.STORED || outcome == Outcome.REFUSED ? reply.outcome() : outcome;
      doubted |= reply.asOf().isPresent() && reply.time().isEmpty();
    }
    Instant time = request.stamped() && doubted && outcome != Outcome.STORED ? null : request.time();
    return new Reply(
        outcome,
        best.features(),
        best.windows(),
        best.since(),
        best.missingReason(),
        best.warnings(),
        best.asOf(),
        Optional.ofNullable(time),
        best.duplicate() && sends == 1,
        sends);
  }

  /** Goes by exact values first, and then by how much the reply tells. */
  private static int merit(Reply reply) {
    int exact = reply.features().size() - reasons(reply).size();
    return 4 * exact
        + (reply.outcome() == Outcome.STORED ? 1 : 0)
        + (reply.asOf().isPresent() ? 1 : 0)
        + (reply.missingReason().equals("unreachable") ? 0 : 1);
  }

  private static List<String> reasons(Reply reply) {
    List<String> reasons = new ArrayList<>();
    for (Feature feature : reply.features().values()) {
      if (feature instanceof Feature.Stale stale) {
        reasons.add(stale.reason());
      } else if (feature instanceof Feature.Unavailable unavailable) {
        reasons.add(unavailable.reason());
      }
    }
    return reasons;
  }
}
