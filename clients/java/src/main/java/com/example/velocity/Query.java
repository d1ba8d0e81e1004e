package com.example.velocity;

import java.util.List;
import java.util.Map;

/**
 * A read.
 *
 * @param features the only ones wanted, or none for all whose key is among the fields
 * @param windows parts of features' windows that are wanted too, by names of your own
 */
public record Query(Fields fields, List<String> features, Map<String, Window> windows) {
  public Query(Fields fields, String... features) {
    this(fields, List.of(features), Map.of());
  }

  public Query withWindows(Map<String, Window> windows) {
    return new Query(fields, features, windows);
  }
}
