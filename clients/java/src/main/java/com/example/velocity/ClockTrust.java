package com.example.velocity;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Instant;

/** Decides whether a stamp that wasn't stored may be handed out. A retry gives it as a time, which nobody checks. */
final class ClockTrust {
  private static final long MOST_STEP_MILLIS = 250;

  /** The wall clock less the monotonic one, in milliseconds, when a server last agreed with it. It may be null. */
  private Long offset;

  /** Compares a server's clock with this machine's, which was read before and after it. */
  static boolean clocksAgree(Instant asOf, long askedMillis, long answeredMillis) {
    return askedMillis - 1000 <= asOf.toEpochMilli() && asOf.toEpochMilli() <= answeredMillis + 1000;
  }

  static boolean withholdsTime(Reply reply) {
    return reply.asOf().isPresent() && reply.time().isEmpty();
  }

  void noteGreeting(Instant asOf, long askedMillis, long nowMillis) {
    offset = clocksAgree(asOf, askedMillis, nowMillis) ? nowMillis - NANOSECONDS.toMillis(System.nanoTime()) : null;
  }

  void note(Request request, Reply reply) {
    if (reply.outcome() == Outcome.STORED) {
      offset = request.clockOffset();
    } else if (withholdsTime(reply)) {
      offset = null;
    }
  }

  boolean vouchesFor(Request request) {
    return offset != null && Math.abs(request.clockOffset() - offset) <= MOST_STEP_MILLIS;
  }
}
