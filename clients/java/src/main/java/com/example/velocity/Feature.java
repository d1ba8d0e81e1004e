package com.example.velocity;

import java.time.Duration;
import java.util.OptionalLong;

/** A feature in a reply. Only {@link Ok} has a value, so a flagged one can't be taken for 0. */
public sealed interface Feature {
  /** An exact value. */
  record Ok(long value) implements Feature {}

  /** An exact answer without a number: the window of a max, an average or the like has no event. */
  record Empty() implements Feature {}

  /** A value that may lack the events of the last {@code age}. It has no number in place of {@link Empty}. */
  record Stale(OptionalLong staleValue, Duration age, String reason) implements Feature {}

  /** There is no value. The age is how long that has been so, as far as is known. */
  record Unavailable(String reason, Duration age) implements Feature {}
}
