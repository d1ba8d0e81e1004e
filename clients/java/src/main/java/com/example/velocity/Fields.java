package com.example.velocity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.Map;

/** The values of an event's or a read's fields. */
public final class Fields {
  private static final int MAX_BYTES = 1024;
  static final String TOO_LONG = "?".repeat(MAX_BYTES + 1);

  final Map<String, Object> values = new LinkedHashMap<>();

  public Fields() {}

  /** Sets an identifier or a label. A null or empty one is absent. */
  public Fields put(String name, String value) {
    // A huge value would fail the whole event. One that is just too long spoils only its field.
    boolean fits = value == null || (value.length() <= MAX_BYTES && value.getBytes(UTF_8).length <= MAX_BYTES);
    values.put(name, fits ? value : TOO_LONG);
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
