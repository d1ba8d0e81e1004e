package com.example.velocity;

/** What a client remembers from one call to the next. The client's lock guards it. */
final class State {
  final Ration ration = new Ration();
  final ClockTrust trust = new ClockTrust();
  final Outage outage = new Outage();
}
