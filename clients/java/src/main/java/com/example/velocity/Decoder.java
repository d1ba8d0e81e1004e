package com.example.velocity;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Reads the JSON of replies and errors. */
final class Decoder {
  /** The reasons that come of a fault, which another address may not have. */
  static final Set<String> FAULTS = Set.of(
      "timeout", "no_majority", "catching_up", "disk", "clock_skew", "unauthenticated", "standby", "overloaded");

  private Decoder() {}

  static List<String> reasons(Collection<Feature> features) {
    List<String> reasons = new ArrayList<>();
    for (Feature feature : features) {
      if (feature instanceof Feature.Stale stale) {
        reasons.add(stale.reason());
      } else if (feature instanceof Feature.Unavailable unavailable) {
        reasons.add(unavailable.reason());
      }
    }
    return reasons;
  }

  /** A response that isn't Velocity's, such as a balancer's page, leaves the outcome unknown. */
  static Answer decode(Request request, Http.Response response) {
    try {
      Map<?, ?> message = (Map<?, ?>) Json.parse(response.body());
      if (message.get("error") instanceof Map<?, ?> error) {
        return error(request, response, error);
      }
      return reply(request, message);
    } catch (RuntimeException notVelocitys) {
      return request.failure("unreachable", true);
    }
  }

  private static Answer error(Request request, Http.Response response, Map<?, ?> error) {
    int status = response.status();
    String code = text(error, "code");
    if (status == 401) {
      return request.failure("unauthenticated", response.mayBeRepeated());
    }
    if (status >= 400 && status < 500) {
      return new MistakeException(code, (String) error.get("field"), text(error, "message"));
    }
    if (status == 503 && (code.equals("overloaded") || code.equals("unavailable"))) {
      return request.failure("busy", response.mayBeRepeated());
    }
    throw new IllegalArgumentException("not one of Velocity's errors");
  }

  private static Reply reply(Request request, Map<?, ?> message) {
    Outcome outcome = request.isEvent() ? Outcome.valueOf(text(message, "outcome").toUpperCase(Locale.ROOT)) : null;
    Map<String, Feature> features = new LinkedHashMap<>();
    Map<String, Instant> since = new LinkedHashMap<>();
    for (Map.Entry<?, ?> entry : ((Map<?, ?>) message.get("features")).entrySet()) {
      String name = (String) entry.getKey();
      Map<?, ?> feature = (Map<?, ?>) entry.getValue();
      features.put(name, feature(feature));
      time(feature, "since").ifPresent(start -> since.put(name, start));
    }
    Map<String, Reply.WindowValue> windows = message.get("windows") instanceof Map<?, ?> map ? windows(map) : Map.of();
    List<Feature> values = new ArrayList<>(features.values());
    for (Reply.WindowValue window : windows.values()) {
      values.add(window.value());
    }
    // A node that is cut off may not know every feature.
    boolean inDoubt = outcome == null ? !Collections.disjoint(FAULTS, reasons(values)) : outcome != Outcome.STORED;
    List<Reply.Warning> warnings = new ArrayList<>();
    if (message.get("warnings") instanceof List<?> list) {
      for (Object item : list) {
        Reply.Warning warning = new Reply.Warning(text((Map<?, ?>) item, "field"), text((Map<?, ?>) item, "message"));
        warnings.add(warning);
        inDoubt |= warning.field().equals("features");
      }
    }
    return new Reply(
        outcome,
        Collections.unmodifiableMap(features),
        windows,
        Collections.unmodifiableMap(since),
        inDoubt ? "unconfirmed" : "absent",
        Duration.ZERO,
        List.copyOf(warnings),
        Optional.of(Instant.parse(text(message, "as_of"))),
        message.containsKey("time") ? Optional.of(request.time()) : Optional.empty(),
        Boolean.TRUE.equals(message.get("duplicate")),
        0);
  }

  private static Map<String, Reply.WindowValue> windows(Map<?, ?> message) {
    Map<String, Reply.WindowValue> windows = new LinkedHashMap<>();
    for (Map.Entry<?, ?> entry : message.entrySet()) {
      Map<?, ?> window = (Map<?, ?>) entry.getValue();
      Reply.WindowValue value = new Reply.WindowValue(feature(window), time(window, "from"), time(window, "to"));
      windows.put((String) entry.getKey(), value);
    }
    return Collections.unmodifiableMap(windows);
  }

  private static Optional<Instant> time(Map<?, ?> object, String key) {
    return Optional.ofNullable((String) object.get(key)).map(Instant::parse);
  }

  private static Feature feature(Map<?, ?> feature) {
    String status = text(feature, "status");
    Long value = (Long) feature.get("value");
    if (status.equals("ok")) {
      return value == null ? new Feature.Empty() : new Feature.Ok(value);
    }
    Duration age = feature.get("age_ms") instanceof Long millis ? Duration.ofMillis(millis) : Duration.ZERO;
    if (status.equals("stale")) {
      OptionalLong staleValue = value == null ? OptionalLong.empty() : OptionalLong.of(value);
      return new Feature.Stale(staleValue, age, text(feature, "reason"));
    }
    return new Feature.Unavailable(text(feature, "reason"), age);
  }

  private static String text(Map<?, ?> object, String key) {
    return (String) Objects.requireNonNull(object.get(key));
  }
}
