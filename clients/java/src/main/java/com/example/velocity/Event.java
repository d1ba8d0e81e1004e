package com.example.velocity;

import java.time.Instant;
import java.util.List;

/**
 * An event to record.
 *
 * @param time null to have it stamped now. A revision must have its event's time, or it is a mistake.
 * @param features the only ones wanted in the reply, or none for all that apply
 */
public record Event(String id, String type, Fields fields, Instant time, List<String> features, boolean strict) {
  /** An event that is happening now. */
  public Event(String id, String type, Fields fields) {
    this(id, type, fields, null, List.of(), false);
  }

  public Event withTime(Instant time) {
    return new Event(id, type, fields, time, features, strict);
  }

  public Event withFeatures(String... features) {
    return new Event(id, type, fields, time, List.of(features), strict);
  }

  public Event withStrict(boolean strict) {
    return new Event(id, type, fields, time, features, strict);
  }
}
