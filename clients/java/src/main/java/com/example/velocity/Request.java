package com.example.velocity;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The part of a request that is the same in every send.
 *
 * @param target lacks only the number of timeout_ms
 * @param body in ASCII
 * @param made by System.nanoTime, when any stamp was taken
 * @param time an event's, or null for a read
 * @param stamped the time is from this machine's clock
 */
record Request(String target, String body, long made, Instant time, boolean stamped) {
  private static final int MAX_BODY = 64 << 10;

  static Request of(Event event, Clock clock) {
    long made = System.nanoTime();
    boolean stamped = event.time() == null;
    long millis = stamped ? clock.millis() : event.time().toEpochMilli();
    Map<String, Object> message = new LinkedHashMap<>();
    message.put("id", event.id());
    message.put("type", event.type());
    message.put(stamped ? "stamp" : "time", millis);
    String target = event.strict() ? "/v1/events?strict=true&timeout_ms=" : "/v1/events?timeout_ms=";
    String body = encode(message, event.fields(), event.features(), event.windows());
    return new Request(target, body, made, Instant.ofEpochMilli(millis), stamped);
  }

  static Request of(Query query) {
    long made = System.nanoTime();
    String body = encode(new LinkedHashMap<>(), query.fields(), query.features(), query.windows());
    return new Request("/v1/counts?timeout_ms=", body, made, null, false);
  }

  private static String encode(
      Map<String, Object> message, Fields fields, List<String> features, Map<String, Window> windows) {
    message.put("fields", fields.values);
    message.put("features", features);
    if (!windows.isEmpty()) {
      Map<String, Object> chosen = new LinkedHashMap<>();
      windows.forEach((name, window) -> chosen.put(name, window.message));
      message.put("windows", chosen);
    }
    String body = Json.write(message);
    if (body.length() > MAX_BODY) {
      message.put("fields", spoilLongest(fields.values, body.length() - MAX_BODY));
      body = Json.write(message);
    }
    if (body.length() > MAX_BODY) {
      throw new MistakeException("too_large", null, "the body is over 64 KiB");
    }
    return body;
  }

  /** Makes room in a body by turning values into short bad ones, so that the event still counts by the rest. */
  private static Map<String, Object> spoilLongest(Map<String, Object> values, int excess) {
    Map<String, Integer> sizes = new LinkedHashMap<>();
    values.forEach((name, value) -> sizes.put(name, Json.write(value).length()));
    Comparator<String> badFirst = Comparator.comparing(name -> !Fields.TOO_LONG.equals(values.get(name)));
    List<String> names = new ArrayList<>(values.keySet());
    names.sort(badFirst.thenComparing(name -> -sizes.get(name)));
    Map<String, Object> spoiled = new LinkedHashMap<>(values);
    for (String name : names) {
      if (excess > 0) {
        spoiled.put(name, List.of());
        excess -= sizes.get(name) - "[]".length();
      }
    }
    return spoiled;
  }

  /** Returns the wall clock less the monotonic one, in milliseconds, as they were at the stamp. */
  long clockOffset() {
    return time.toEpochMilli() - NANOSECONDS.toMillis(made);
  }

  boolean isEvent() {
    return time != null;
  }

  /** Stands in for a reply that didn't come. */
  Reply failure(String reason, boolean mayBeStored) {
    Outcome failed = mayBeStored ? Outcome.UNKNOWN : Outcome.REFUSED;
    Outcome outcome = isEvent() ? failed : null;
    Optional<Instant> none = Optional.empty();
    return new Reply(outcome, Map.of(), Map.of(), Map.of(), reason, Duration.ZERO, List.of(), none, none, false, 0);
  }
}
