package com.example.velocity;

import java.util.LinkedHashMap;
import java.util.Map;

/** The values of an event's or a read's fields. */
public final class Fields {
  private static final int MAX_VALUE = 1024;

  final Map<String, Object> values = new LinkedHashMap<>();

  public Fields() {}

  /** Sets an identifier or a label. A null or empty one is absent. */
  public Fields put(String name, String value) {
    // A huge value would fail the whole event. One that is just too long spoils only its field.
    values.put(name, value == null || value.length() <= MAX_VALUE ? value : "?".repeat(MAX_VALUE + 1));
    return this;
  }

  /** Sets an integer. */
  public Fields put(String name, long value) {
    values.put(name, value);
    return this;
  }

  /** Sets a label to "true" or "false". */
  public Fields put(String name, boolean value) {
    values.put(name, value);
    return this;
  }
}
