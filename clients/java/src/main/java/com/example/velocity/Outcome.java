package com.example.velocity;

/** What became of an event. */
public enum Outcome {
  /** It is acknowledged. */
  STORED,
  /** It may or may not count. Send it again later, with the same id and the reply's time. */
  UNKNOWN,
  /** This call stored nothing anywhere. */
  REFUSED
}
