package com.example.velocity;

import java.util.Optional;

/** A mistake in a request, which stored nothing. Sending it again won't help. */
public final class MistakeException extends RuntimeException implements Answer {
  private static final long serialVersionUID = 1;

  private final String code;
  private final String field;

  MistakeException(String code, String field, String message) {
    super(message);
    this.code = code;
    this.field = field;
  }

  /** Returns one of the codes of Velocity's HTTP interface, such as "unknown_field". */
  public String code() {
    return code;
  }

  /** Returns the field or key to blame. */
  public Optional<String> field() {
    return Optional.ofNullable(field);
  }
}
