package com.example.velocity;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * An event to record.
 *
 * @param time null to have it stamped now. A revision must have its event's time, or it is a mistake.
 * @param features the only ones wanted in the reply, or none for all that apply
 * @param windows parts of features' windows that are wanted too, by names of your own
 */
public record Event(
    String id,
    String type,
    Fields fields,
    Instant time,
    List<String> features,
    Map<String, Window> windows,
    boolean strict) {
  /** An event that is happening now. */
  public Event(String id, String type, Fields fields) {
    this(id, type, fields, null, List.of(), Map.of(), false);
  }

  public Event withTime(Instant time) {
    return new Event(id, type, fields, time, features, windows, strict);
  }

  public Event withFeatures(String... features) {
    return new Event(id, type, fields, time, List.of(features), windows, strict);
  }

  public Event withWindows(Map<String, Window> windows) {
    return new Event(id, type, fields, time, features, windows, strict);
  }

  public Event withStrict(boolean strict) {
    return new Event(id, type, fields, time, features, windows, strict);
  }
}
