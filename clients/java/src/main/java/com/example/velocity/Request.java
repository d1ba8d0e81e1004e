package com.example.velocity;

import java.time.Clock;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The part of a request that is the same in every send.
 *
 * @param target lacks only the number of timeout_ms
 * @param body in ASCII
 * @param time an event's, or null for a read
 * @param stamped the time is from this machine's clock
 */
record Request(String target, String body, Instant time, boolean stamped) {
  private static final int MAX_BODY = 64 << 10;

  static Request of(Event event, Clock clock) {
    boolean stamped = event.time() == null;
    long millis = stamped ? clock.millis() : event.time().toEpochMilli();
    Map<String, Object> message = new LinkedHashMap<>();
    message.put("id", event.id());
    message.put("type", event.type());
    message.put(stamped ? "stamp" : "time", millis);
    String target = event.strict() ? "/v1/events?strict=true&timeout_ms=" : "/v1/events?timeout_ms=";
    String body = encode(message, event.fields(), event.features(), event.windows());
    return new Request(target, body, Instant.ofEpochMilli(millis), stamped);
  }

  static Request of(Query query) {
    String body = encode(new LinkedHashMap<>(), query.fields(), query.features(), query.windows());
    return new Request("/v1/counts?timeout_ms=", body, null, false);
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
    StringBuilder body = new StringBuilder(256);
    Json.write(body, message);
    if (body.length() > MAX_BODY) {
      throw new MistakeException("too_large", null, "the body is over 64 KiB");
    }
    return body.toString();
  }

  boolean isEvent() {
    return time != null;
  }

  /** Stands in for a reply that didn't come. */
  Reply failure(String reason, boolean mayBeStored) {
    Outcome failed = mayBeStored ? Outcome.UNKNOWN : Outcome.REFUSED;
    Outcome outcome = isEvent() ? failed : null;
    return new Reply(
        outcome, Map.of(), Map.of(), Map.of(), reason, List.of(), Optional.empty(), Optional.empty(), false, 0);
  }
}
