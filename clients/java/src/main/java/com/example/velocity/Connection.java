package com.example.velocity;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.Socket;

/**
 * One connection, which carries one request at a time. It outlives a call's deadline and reads the late reply, since
 * new handshakes would add to an overload.
 *
 * <p>Callers write, and its own thread connects and reads. The client's lock guards its state.
 */
final class Connection {
  /** An empty read shows that the server is well, and takes the token. */
  private static final Request GREETING = Request.of(new Query(new Fields()));

  /** The IP address, once it is chosen. */
  volatile InetAddress record;
  private final Endpoint endpoint;
  private final Socket socket = new Socket(Proxy.NO_PROXY);
  private OutputStream output;
  private Attempt attempt;
  /** The request whose response is awaited, or null. The connection's thread reads it without the lock. */
  private volatile Request asked;
  private volatile long due = System.nanoTime();
  private volatile boolean isConnecting;
  private boolean closed;

  Connection(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  void start() {
    try {
      Client.newThread(this::run).start();
    } catch (OutOfMemoryError atLimitOfThreads) {
      withLock(() -> close(atLimitOfThreads.toString()));
    }
  }

  /** Reports that it waits for its record to accept. */
  boolean isConnecting() {
    return isConnecting;
  }

  /** Returns by how many nanoseconds the dial or the awaited response is overdue. */
  long overdue(long now) {
    return output == null || asked != null ? now - due : 0;
  }

  boolean isLate(long now) {
    return attempt != null && now - attempt.lateAt > 0;
  }

  void take(Attempt taken) {
    attempt = taken;
    taken.sent = true;
    taken.sentAt = System.nanoTime();
    send(taken.call.request, taken.call.deadline);
  }

  void greet() {
    send(GREETING, System.nanoTime() + SECONDS.toNanos(1));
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
      attempt.fail(reason);
    }
  }

  private void send(Request request, long deadline) {
    due = deadline;
    asked = request;
    long now = System.nanoTime();
    String headers = endpoint.address.headers;
    if (request.stamped()) {
      headers += "Stamp-Age-Ms: " + NANOSECONDS.toMillis(now - request.made()) + "\r\n";
    }
    long timeoutMillis = Math.max(Math.round((deadline - now) / 1e6), 1);
    try {
      output.write(Http.formatRequest(request.target() + timeoutMillis, headers, request.body()));
    } catch (IOException e) {
      close(e.toString());
    }
  }

  private void run() {
    try {
      record = endpoint.records.pick();
      due = System.nanoTime();
      isConnecting = true;
      endpoint.address.connect(socket, record);
      isConnecting = false;
      Socket stream = endpoint.address.secure(socket);
      OutputStream connected = stream.getOutputStream();
      withLock(() -> {
        output = connected;
        endpoint.noteConnected(this);
      });
      readResponses(stream.getInputStream());
    } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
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
      int size = input.read(buffer);
      if (size < 0) {
        throw new EOFException("the server closed the connection");
      }
      received.write(buffer, 0, size);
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
        Attempt answered = attempt;
        attempt = null;
        asked = null;
        if (answered == null) {
          readGreeting(answer, response);
        } else {
          finish(response);
          answered.call.onAnswer(answered, answer);
        }
      });
    }
  }

  private void readGreeting(Answer answer, Http.Response response) {
    if (!(answer instanceof Reply reply)) {
      close(answer.toString());
    } else if (reply.asOf().isEmpty()) {
      close("status " + response.status() + ", " + reply.missingReason(), reply.missingReason());
    } else {
      endpoint.noteGreeted(this, reply.asOf().get(), response.isLast());
      finish(response);
    }
  }

  private void finish(Http.Response response) {
    if (response.isLast()) {
      close("the server asked for a new connection");
    } else {
      endpoint.noteIdle(this);
    }
  }
}
