package com.example.velocity;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;

/** Asks for a feature over part of its declared window. Each end is a time, or whole seconds before the reply. */
public final class Window {
  final Map<String, Object> message = new LinkedHashMap<>();

  public Window(String feature, Instant from) {
    this(Map.of("feature", feature), "from", from.toEpochMilli());
  }

  public Window(String feature, Duration from) {
    this(Map.of("feature", feature), "from", from.toSeconds() + "s");
  }

  private Window(Map<String, Object> earlier, String key, Object bound) {
    message.putAll(earlier);
    message.put(key, bound);
  }

  /** Returns the window with an upper end. */
  public Window to(Instant to) {
    return new Window(message, "to", to.toEpochMilli());
  }

  /** Returns the window with an upper end. */
  public Window to(Duration to) {
    return new Window(message, "to", to.toSeconds() + "s");
  }
}
