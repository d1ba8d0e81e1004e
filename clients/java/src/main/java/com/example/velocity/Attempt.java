package com.example.velocity;

/** A call's try at one address. Its times are those of System.nanoTime. The client's lock guards it. */
final class Attempt {
  final Call call;
  final Endpoint endpoint;
  final long lateAt;
  boolean sent;
  long sentAt;
  /** Null until it has come. */
  Answer answer;

  Attempt(Call call, Endpoint endpoint, long lateAt) {
    this.call = call;
    this.endpoint = endpoint;
    this.lateAt = lateAt;
  }

  /** Returns what the attempt comes to if no reply follows. */
  Reply failure(String reason) {
    return call.request.failure(reason, sent);
  }

  void fail(String reason) {
    call.onAnswer(this, failure(reason));
  }
}
