package com.example.velocity;

/** A call's try at one address. Its times are those of System.nanoTime. The client's lock guards it. */
final class Attempt {
  final Call call;
  final Endpoint endpoint;
  final long lateAt;
  boolean sent;
  boolean withdrawn;

  Attempt(Call call, Endpoint endpoint, long lateAt) {
    this.call = call;
    this.endpoint = endpoint;
    this.lateAt = lateAt;
  }

  void answer(Answer answer) {
    if (!withdrawn) {
      call.onAnswer(this, answer);
    }
  }

  /** Returns what the attempt comes to if no reply follows. */
  Reply failure(String reason) {
    return call.request.failure(reason, sent);
  }
}
