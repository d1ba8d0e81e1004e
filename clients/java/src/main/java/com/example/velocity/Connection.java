package com.example.velocity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;

/**
 * One connection, which carries one request at a time. It outlives a call's deadline and reads the late reply, since
 * new handshakes would add to an overload.
 *
 * <p>Callers write, and its own thread connects and reads. The client's lock guards its state.
 */
final class Connection {
  /** A connection is closed once it is this far overdue. */
  private static final int STALL_MILLIS = 5000;
  private static final long CLOCK_TOLERANCE_MILLIS = 1000;

  /** An empty read checks the token, and its as_of gives the server's clock. */
  private static final Request GREETING = Request.of(new Query(new Fields()));

  private final Endpoint endpoint;
  private final Socket socket = new Socket(Proxy.NO_PROXY);
  private OutputStream output;
  private Attempt attempt;
  /** The request whose response is awaited, or null. The connection's thread reads it without the lock. */
  private volatile Request asked;
  private volatile long due;
  private long greetedAt;
  /** The server's clock at greetedAt, in Unix milliseconds. */
  private long serverClock;
  private boolean closed;

  Connection(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  void start() {
    Client.newThread(this::run).start();
  }

  boolean isLate(long now) {
    return attempt != null && now - attempt.lateAt > 0;
  }

  /** Sends an attempt, unless a fresh reading of the server's clock contradicts its stamp. */
  void take(Attempt taken) {
    attempt = taken;
    if (taken.withdrawn) {
      finish(null, false);
    } else if (acceptsTime(taken.call)) {
      taken.sent = true;
      send(taken.call.request, taken.call.deadline);
    } else if (greetedAt - taken.call.started < 0) {
      greet();
    } else {
      finish(taken.failure("clock_skew"), false);
    }
  }

  void close(String cause) {
    close(cause, "unreachable");
  }

  /** Ends the connection. The cause is for people, and the reason for replies. */
  private void close(String cause, String reason) {
    if (closed) {
      return;
    }
    closed = true;
    try {
      socket.close(); // closing the TLS layer could wait for the server
    } catch (IOException e) {
      // It is of no further use either way.
    }
    endpoint.noteClosed(this, cause, reason);
    if (attempt != null) {
      attempt.answer(attempt.failure(reason));
    }
  }

  private boolean acceptsTime(Call call) {
    long serverClockThen = serverClock + NANOSECONDS.toMillis(call.started - greetedAt);
    return !call.request.stamped()
        || Math.abs(call.request.time().toEpochMilli() - serverClockThen) <= CLOCK_TOLERANCE_MILLIS;
  }

  private void send(Request request, long deadline) {
    due = deadline;
    asked = request;
    long timeoutMillis = Math.max(Math.round((deadline - System.nanoTime()) / 1e6), 1);
    try {
      output.write(Http.formatRequest(request.target() + timeoutMillis, endpoint.address.headers, request.body()));
    } catch (IOException e) {
      close(e.toString());
    }
  }

  private void greet() {
    send(GREETING, System.nanoTime() + SECONDS.toNanos(1));
  }

  private void run() {
    try {
      Socket stream = endpoint.address.connect(socket, STALL_MILLIS);
      output = stream.getOutputStream();
      withLock(this::greet);
      readResponses(stream.getInputStream());
    } catch (IOException | RuntimeException e) {
      withLock(() -> close(e.toString()));
    }
  }

  private void withLock(Runnable action) {
    endpoint.lock.lock();
    try {
      if (!closed) {
        action.run();
      }
    } finally {
      endpoint.lock.unlock();
    }
  }

  private void readResponses(InputStream input) throws IOException {
    byte[] buffer = new byte[16 << 10];
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    while (true) {
      received.write(buffer, 0, read(input, buffer));
      Http.Response response = Http.parseResponse(received.toByteArray());
      if (response == null) {
        continue;
      }
      received.reset();
      Request request = asked;
      if (request == null) {
        throw new IOException("the server spoke out of turn");
      }
      Answer answer = Decoder.decode(request, response);
      withLock(() -> {
        if (request == GREETING) {
          readGreeting(answer, response);
        } else {
          finish(answer, response.isLast());
        }
      });
    }
  }

  private int read(InputStream input, byte[] buffer) throws IOException {
    while (true) {
      try {
        int size = input.read(buffer);
        if (size < 0) {
          throw new EOFException("the server closed the connection");
        }
        return size;
      } catch (SocketTimeoutException e) {
        if (asked != null && System.nanoTime() - due > MILLISECONDS.toNanos(STALL_MILLIS)) {
          throw e;
        }
      }
    }
  }

  private void readGreeting(Answer answer, Http.Response response) {
    if (!(answer instanceof Reply reply)) {
      close(answer.toString());
    } else if (reply.asOf().isEmpty()) {
      close("status " + response.status() + ", " + reply.missingReason(), reply.missingReason());
    } else if (response.isLast()) {
      close("the server keeps no connection open");
    } else {
      greetedAt = System.nanoTime();
      serverClock = reply.asOf().get().toEpochMilli();
      if (attempt != null) {
        take(attempt);
      } else {
        finish(null, false);
      }
    }
  }

  private void finish(Answer answer, boolean isLast) {
    Attempt finished = attempt;
    attempt = null;
    asked = null;
    if (isLast) {
      close("the server asked for a new connection");
    } else {
      endpoint.noteIdle(this);
    }
    if (answer != null) {
      finished.answer(answer);
    }
  }
}
