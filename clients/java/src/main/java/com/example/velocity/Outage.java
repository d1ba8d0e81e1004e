package com.example.velocity;

import java.time.Duration;

/** Knows for how long calls have gone without an answer. */
final class Outage {
  private Long since;

  /** Returns the age of what a call's reply lacks. */
  Duration note(Request request, Reply reply) {
    if (reply.missingReason().equals("absent")) {
      since = null;
      return Duration.ZERO;
    }
    if (since == null || request.made() - since < 0) {
      since = request.made();
    }
    return Duration.ofNanos(System.nanoTime() - since);
  }
}
