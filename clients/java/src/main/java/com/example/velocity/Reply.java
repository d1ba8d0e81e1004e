package com.example.velocity;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The reply to an event or a read.
 *
 * @param outcome null for a read
 * @param since for each lifetime feature that has a value, the time from which it has every event
 * @param missingReason why {@code features} lacks any other name: "absent" if it doesn't apply, or else what went wrong
 * @param missingAge for how long this client's calls have gone wrong like that
 * @param asOf empty if the cluster didn't answer
 * @param time the time to give a retry or a revision. If it is empty, retry without one.
 * @param duplicate the cluster had the id before this call. It is false after two sends, since each may have met the
 *     other.
 * @param sends how often the request was sent: 0, 1 or 2
 */
public record Reply(
    Outcome outcome,
    Map<String, Feature> features,
    Map<String, WindowValue> windows,
    Map<String, Instant> since,
    String missingReason,
    Duration missingAge,
    List<Warning> warnings,
    Optional<Instant> asOf,
    Optional<Instant> time,
    boolean duplicate,
    int sends)
    implements Answer {

  /** Something about a field that didn't fail the call, such as a bad value. */
  public record Warning(String field, String message) {}

  /** A chosen window's value, and its ends as they were rounded. */
  public record WindowValue(Feature value, Optional<Instant> from, Optional<Instant> to) {}

  /** Returns the value of a chosen window, which is unavailable if the reply lacks it. */
  public Feature window(String name) {
    WindowValue window = windows.get(name);
    return window != null ? window.value() : new Feature.Unavailable(missingReason, missingAge);
  }

  /** Returns a feature, which is unavailable if the reply lacks it. */
  public Feature feature(String name) {
    Feature feature = features.get(name);
    return feature != null ? feature : new Feature.Unavailable(missingReason, missingAge);
  }
}
