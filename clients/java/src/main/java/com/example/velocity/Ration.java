package com.example.velocity;

/** Allows a second send for one call in ten, and a burst of twenty. The client's lock guards it. */
final class Ration {
  private static final int COST = 10;
  private static final int MOST = 20 * COST;

  private int credit = MOST;

  void earn() {
    credit = Math.min(credit + 1, MOST);
  }

  boolean spend() {
    if (credit < COST) {
      return false;
    }
    credit -= COST;
    return true;
  }
}
