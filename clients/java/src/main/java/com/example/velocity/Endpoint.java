package com.example.velocity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;

/**
 * The connections to one address. It keeps spare ones open, so that no call has to wait for a handshake, and hands
 * attempts to them. The client's lock guards it.
 */
final class Endpoint {
  private static final int SPARE_CONNECTIONS = 2;
  private static final int MAX_CONNECTIONS = 64;
  private static final long REDIAL_MILLIS = 250;
  /** After a failure, calls prefer other addresses for this long. */
  private static final long AVOID_NANOS = SECONDS.toNanos(1);

  final Address address;
  final Lock lock;
  /** Is signalled when a connection has opened, or has failed to. */
  private final Condition contacted;
  private final ScheduledExecutorService scheduler;

  private final Set<Connection> opening = new HashSet<>();
  private final Set<Connection> open = new HashSet<>();
  private final Deque<Connection> idle = new ArrayDeque<>();
  private final Deque<Attempt> waiting = new ArrayDeque<>();
  /** Set from a failure to connect until the next try. */
  private String downReason;
  private String lastFailure;
  private long avoidUntil = System.nanoTime();
  private boolean dispatching;
  private boolean closed;

  Endpoint(Address address, Lock lock, Condition contacted, ScheduledExecutorService scheduler) {
    this.address = address;
    this.lock = lock;
    this.contacted = contacted;
    this.scheduler = scheduler;
  }

  boolean isOpen() {
    return !open.isEmpty();
  }

  /** Returns why a connection last failed to open, or null if none has. */
  String lastFailure() {
    return lastFailure;
  }

  /** Is least for the address that is likeliest to answer well. */
  int rank() {
    long now = System.nanoTime();
    boolean troubled = now - avoidUntil < 0;
    for (Connection connection : open) {
      troubled |= connection.isLate(now);
    }
    return (open.isEmpty() ? 4 : 0) + (troubled ? 2 : 0) + (idle.isEmpty() ? 1 : 0);
  }

  void avoid() {
    avoidUntil = System.nanoTime() + AVOID_NANOS;
  }

  void submit(Attempt attempt) {
    waiting.add(attempt);
    dispatch();
  }

  /** Makes sure that an attempt which hasn't been sent never is. */
  void withdraw(Attempt attempt) {
    attempt.withdrawn = true;
    waiting.remove(attempt);
  }

  void close() {
    closed = true;
    List<Connection> all = new ArrayList<>(opening);
    all.addAll(open);
    for (Connection connection : all) {
      connection.close("the client is closed");
    }
  }

  /** Sends or fails the waiting attempts that it can, and opens the connections that are lacking. */
  void dispatch() {
    if (dispatching) {
      return; // an attempt has just been turned down, and the loop below goes on
    }
    dispatching = true;
    while (!waiting.isEmpty()) {
      if (!closed && !idle.isEmpty()) {
        idle.pop().take(waiting.remove());
      } else if (!mayDial() && open.isEmpty()) {
        Attempt attempt = waiting.remove();
        attempt.answer(attempt.failure(closed ? "unreachable" : downReason));
      } else {
        break;
      }
    }
    dispatching = false;
    int wanted = Math.min(SPARE_CONNECTIONS + waiting.size() - idle.size(), MAX_CONNECTIONS - open.size());
    while (mayDial() && opening.size() < wanted) {
      Connection connection = new Connection(this);
      opening.add(connection);
      scheduler.execute(connection::start); // starting a thread here would hold up a call
    }
  }

  void noteIdle(Connection connection) {
    if (opening.remove(connection)) {
      open.add(connection);
      contacted.signalAll();
    }
    idle.push(connection);
    dispatch();
  }

  void noteClosed(Connection connection, String cause, String reason) {
    if (opening.remove(connection)) {
      if (mayDial()) {
        scheduler.schedule(this::allowDialing, REDIAL_MILLIS, MILLISECONDS);
      }
      downReason = reason;
      lastFailure = address.text + ": " + cause;
      contacted.signalAll();
    }
    open.remove(connection);
    idle.remove(connection);
    dispatch();
  }

  private boolean mayDial() {
    return !closed && downReason == null;
  }

  private void allowDialing() {
    lock.lock();
    try {
      downReason = null;
      dispatch();
    } finally {
      lock.unlock();
    }
  }
}
