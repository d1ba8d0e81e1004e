package com.example.velocity;

import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.SSLSocketFactory;

/** A blocking client, which all the threads of a process may share. */
public final class Client implements AutoCloseable {
  private final Duration timeout;
  private final Clock clock;
  /** Guards the client's calls, endpoints and connections. Nothing waits for the network while holding it. */
  private final Lock lock = new ReentrantLock();
  private final Condition contacted = lock.newCondition();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(Client::newThread);
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final State state = new State();
  private boolean closed;

  private Client(List<Address> addresses, Duration timeout, Clock clock) {
    this.timeout = timeout;
    this.clock = clock;
    for (Address address : addresses) {
      endpoints.add(new Endpoint(address, lock, contacted, scheduler));
    }
  }

  /**
   * Begins a client's settings.
   *
   * @param addresses HOST:PORT of proxies or nodes, best first
   * @param timeout each call's
   */
  public static Builder builder(List<String> addresses, Duration timeout) {
    return new Builder(addresses, timeout);
  }

  /** A client's settings. */
  public static final class Builder {
    private final List<String> addresses;
    private final Duration timeout;
    private Path caFile;
    private String token;
    private Clock clock = Clock.systemUTC();

    private Builder(List<String> addresses, Duration timeout) {
      if (addresses.isEmpty()) {
        throw new IllegalArgumentException("addresses must be a list of one or more HOST:PORT");
      }
      this.addresses = List.copyOf(addresses);
      this.timeout = checkTimeout(timeout);
    }

    /** Has connections use TLS, and trust only the authority in this PEM file. */
    public Builder caFile(Path caFile) {
      this.caFile = caFile;
      return this;
    }

    /** Sets the text of a .token file. It is sent only over TLS. */
    public Builder token(String token) {
      this.token = token;
      return this;
    }

    /** Sets the clock that stamps events, in place of the system's. */
    public Builder clock(Clock clock) {
      this.clock = clock;
      return this;
    }

    /** Returns once one address has answered, and throws if none does. */
    public Client connect() throws IOException {
      if (token != null && (caFile == null || !token.matches("\\s*[!-~]+\\s*"))) {
        throw new IllegalArgumentException("a token needs caFile, and must be the text of a .token file");
      }
      SSLSocketFactory tls = caFile == null ? null : Address.trusting(caFile);
      List<Address> parsed = addresses.stream().map(text -> new Address(text, tls, token)).toList();
      Client client = new Client(parsed, timeout, clock);
      client.makeContact();
      // Loading a call's classes takes longer than a scorer's timeout, so an empty read does that now.
      client.counts(new Query(new Fields()), Duration.ofSeconds(1));
      return client;
    }
  }

  /**
   * Records an event, and returns the features that apply to it. A timeout or a fault throws nothing: check the
   * reply's outcome, and the kind of each feature.
   *
   * @throws MistakeException for a bad request
   */
  public Reply record(Event event) {
    return record(event, timeout);
  }

  /** Records an event, with a timeout in place of the client's. */
  public Reply record(Event event, Duration timeout) {
    return call(Request.of(event, clock), timeout);
  }

  /** Reads features without recording anything. */
  public Reply counts(Query query) {
    return counts(query, timeout);
  }

  /** Reads features, with a timeout in place of the client's. */
  public Reply counts(Query query, Duration timeout) {
    return call(Request.of(query), timeout);
  }

  /** Ends the connections. Calls in flight return at once, flagged. */
  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      endpoints.forEach(Endpoint::close);
      scheduler.shutdownNow();
    } finally {
      lock.unlock();
    }
  }

  static Thread newThread(Runnable task) {
    Thread thread = new Thread(task, "velocity-client");
    thread.setDaemon(true);
    return thread;
  }

  private void makeContact() throws ConnectException {
    lock.lock();
    try {
      long asked = clock.millis();
      endpoints.forEach(Endpoint::start);
      while (true) {
        for (Endpoint endpoint : endpoints) {
          if (endpoint.serverClock != null) {
            state.trust.noteGreeting(endpoint.serverClock, asked, clock.millis());
            return;
          }
        }
        List<String> causes = endpoints.stream().map(endpoint -> endpoint.lastFailure).toList();
        if (!causes.contains(null)) {
          throw new ConnectException("no address answers: " + String.join("; ", causes));
        }
        contacted.awaitUninterruptibly();
      }
    } catch (ConnectException | OutOfMemoryError e) {
      close();
      throw e;
    } finally {
      lock.unlock();
    }
  }

  private Reply call(Request request, Duration timeout) {
    Call call = new Call(request, checkTimeout(timeout), endpoints, state, lock.newCondition());
    Answer answer;
    lock.lock();
    try {
      if (closed) {
        throw new IllegalStateException("the client is closed");
      }
      answer = call.run();
    } finally {
      lock.unlock();
    }
    if (answer instanceof MistakeException mistake) {
      mistake.fillInStackTrace(); // the caller's, in place of the connection thread's
      throw mistake;
    }
    return (Reply) answer;
  }

  private static Duration checkTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(Duration.ofMinutes(1)) > 0) {
      throw new IllegalArgumentException("the timeout must be above 0 and at most a minute");
    }
    return timeout;
  }
}
