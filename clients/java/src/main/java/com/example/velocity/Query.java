package com.example.velocity;

import java.util.List;

/**
 * A read.
 *
 * @param features the only ones wanted, or none for all whose key is among the fields
 */
public record Query(Fields fields, List<String> features) {
  public Query(Fields fields, String... features) {
    this(fields, List.of(features));
  }
}
