package com.example.velocity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;

/**
 * The connections to one address. It keeps spare ones open, so that no call has to wait for a handshake, and hands
 * attempts to them. The client's lock guards it.
 *
 * <p>It dials for all waiting attempts at once, but makes one dial at a time while the address is failing or stalled.
 * If a dial fails it tries the host's next record, and after the last it backs off.
 * It leaves it to the server to close idle connections, since the next burst may need them.
 */
final class Endpoint {
  private static final int SPARE_CONNECTIONS = 2;
  private static final int MAX_CONNECTIONS = 64;
  private static final long FIRST_BACKOFF_MILLIS = 50;
  private static final long LAST_BACKOFF_MILLIS = 500;
  /** After a failure, calls prefer other addresses for this long. */
  private static final long AVOID_NANOS = SECONDS.toNanos(1);
  /** A connection is closed once it is this far overdue. */
  private static final long STALL_NANOS = SECONDS.toNanos(5);
  /** A record has this long to accept, if another is left to try. */
  private static final long NEXT_RECORD_NANOS = SECONDS.toNanos(1);
  /** A dial that has taken this long holds up no other. */
  private static final long NEXT_DIAL_NANOS = SECONDS.toNanos(1);
  private static final long SWEEP_MILLIS = 500;

  final Address address;
  final Records records;
  final Lock lock;
  /** The server's clock at its last greeting, or null. */
  Instant serverClock;
  /** Why the address last failed to answer, or null. */
  String lastFailure;
  /** Is signalled when either of those is set. */
  private final Condition contacted;
  private final ScheduledExecutorService scheduler;

  /** With when each began. */
  private final Map<Connection, Long> dials = new HashMap<>();
  /** The dials that are still expected to succeed. */
  private final Set<Connection> awaited = new HashSet<>();
  private boolean dialsWork;
  /** When a dial's end last showed whether they do. */
  private long judgedAt = System.nanoTime();
  private long answeredAt = System.nanoTime();
  private final Set<Connection> open = new HashSet<>();
  private final Deque<Connection> idle = new ArrayDeque<>();
  private final Deque<Attempt> waiting = new ArrayDeque<>();
  /** In this round of the records. */
  private int failedDials;
  private long backoffMillis = FIRST_BACKOFF_MILLIS;
  /** No spare connection is opened until the backoff has passed. */
  private boolean resting;
  /** Nor is any other, while this is set. */
  private String downReason;
  /** The server ends each connection with its first reply. */
  private boolean draining;
  private long avoidUntil = System.nanoTime();
  private boolean dispatching;
  private boolean closed;

  Endpoint(Address address, Lock lock, Condition contacted, ScheduledExecutorService scheduler) {
    this.address = address;
    this.records = new Records(address.host);
    this.lock = lock;
    this.contacted = contacted;
    this.scheduler = scheduler;
  }

  void start() {
    sweep();
  }

  /** Is least for the address that is likeliest to answer well. */
  int rank() {
    long now = System.nanoTime();
    boolean troubled = draining || now - avoidUntil < 0;
    for (Connection connection : open) {
      troubled |= connection.isLate(now);
    }
    return (open.isEmpty() && !draining ? 4 : 0) + (troubled ? 2 : 0) + (idle.isEmpty() ? 1 : 0);
  }

  void avoid() {
    avoidUntil = System.nanoTime() + AVOID_NANOS;
  }

  void submit(Attempt attempt) {
    waiting.add(attempt);
    dispatch();
  }

  void close() {
    closed = true;
    for (Connection connection : connections()) {
      connection.close("the client is closed");
    }
  }

  void noteConnected(Connection connection) {
    if (draining && hasWaiting()) { // a greeting would use the connection up
      noteGoodDial(connection);
      open.add(connection);
      connection.take(waiting.remove());
      dispatch();
    } else {
      connection.greet();
    }
  }

  void noteGreeted(Connection connection, Instant asOf, boolean isLast) {
    noteGoodDial(connection);
    if (isLast) {
      draining = true;
      records.noteFailure(connection.record);
      rest();
    }
    serverClock = asOf;
    contacted.signalAll();
  }

  void noteIdle(Connection connection) {
    if (open.add(connection)) {
      backoffMillis = FIRST_BACKOFF_MILLIS;
    }
    draining = false;
    answeredAt = System.nanoTime();
    idle.push(connection);
    dispatch();
  }

  void noteClosed(Connection connection, String cause, String reason) {
    if (dials.containsKey(connection)) {
      noteFailedDial(connection, cause, reason);
    }
    open.remove(connection);
    if (idle.remove(connection)) {
      rest(); // a full server may have needed its place
    }
    dispatch();
  }

  private void noteGoodDial(Connection connection) {
    dials.remove(connection);
    awaited.remove(connection);
    dialsWork = true;
    judgedAt = System.nanoTime();
    failedDials = 0;
  }

  private void noteFailedDial(Connection connection, String cause, String reason) {
    records.noteFailure(connection.record);
    awaited.remove(connection);
    if (dials.remove(connection) - judgedAt < 0) {
      return; // dials that overlap count once
    }
    dialsWork = false;
    judgedAt = System.nanoTime();
    awaited.clear();
    if (hasAnotherRecord() && !closed) {
      failedDials++;
      return;
    }
    failedDials = 0;
    draining = false;
    downReason = reason;
    rest();
    lastFailure = address.text + ": " + cause;
    contacted.signalAll();
  }

  private boolean hasAnotherRecord() {
    return failedDials + 1 < records.size();
  }

  private void rest() {
    if (!resting && !closed) {
      later(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis), this::wake);
      resting = true;
      backoffMillis = Math.min(2 * backoffMillis, LAST_BACKOFF_MILLIS);
    }
  }

  private void wake() {
    resting = false;
    downReason = null;
    dispatch();
  }

  private List<Connection> connections() {
    List<Connection> all = new ArrayList<>(open);
    all.addAll(dials.keySet());
    return all;
  }

  /** First drops the attempts at the front whose calls are over. */
  private boolean hasWaiting() {
    while (!waiting.isEmpty() && waiting.element().call.over) {
      waiting.remove();
    }
    return !waiting.isEmpty();
  }

  /** Sends or fails the waiting attempts that it can, and opens the connections that are lacking. */
  private void dispatch() {
    if (dispatching) {
      return; // an attempt has just failed, and the loop below goes on
    }
    dispatching = true;
    boolean mayDial = !closed && downReason == null;
    try {
      while (hasWaiting()) {
        if (!closed && !idle.isEmpty()) {
          idle.pop().take(waiting.remove());
        } else if (!mayDial && open.isEmpty()) {
          waiting.remove().fail(closed ? "unreachable" : downReason);
        } else {
          break;
        }
      }
    } finally {
      dispatching = false;
    }
    if (mayDial) {
      dial();
    }
  }

  private void dial() {
    int lacking = waiting.size() + (resting ? 0 : SPARE_CONNECTIONS) - idle.size();
    int room = MAX_CONNECTIONS - open.size() - dials.size();
    if (room > 0 && lacking > awaited.size() && (!dialsWork || isStalled())) {
      lacking = 1;
    }
    for (; room > 0 && lacking > awaited.size(); room--) {
      Connection connection = new Connection(this);
      dials.put(connection, System.nanoTime());
      awaited.add(connection);
      scheduler.execute(connection::start); // starting a thread here would hold up a call
    }
  }

  /** Reports that a reply has become late since the last one came. */
  private boolean isStalled() {
    long now = System.nanoTime();
    for (Connection connection : open) {
      if (connection.isLate(now) && !connection.isLate(answeredAt)) {
        return true;
      }
    }
    return false;
  }

  /** Closes the connections that have stalled, and stops waiting for slow dials. */
  private void sweep() {
    later(SWEEP_MILLIS, this::sweep);
    long now = System.nanoTime();
    for (Connection connection : connections()) {
      boolean isHurried = connection.isConnecting() && hasAnotherRecord();
      if (connection.overdue(now) > (isHurried ? NEXT_RECORD_NANOS : STALL_NANOS)) {
        connection.close("the server doesn't answer");
      }
    }
    dials.forEach((connection, began) -> {
      if (now - began > NEXT_DIAL_NANOS && awaited.remove(connection)) {
        records.noteFailure(connection.record);
        dialsWork &= began - judgedAt < 0;
      }
    });
    dispatch();
  }

  private void later(long millis, Runnable action) {
    scheduler.schedule(() -> {
      lock.lock();
      try {
        if (!closed) {
          action.run();
        }
      } finally {
        lock.unlock();
      }
    }, millis, MILLISECONDS);
  }
}
