package com.example.velocity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.InetAddress;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The IP addresses of a host. It makes one look-up at a time, since none can be cancelled, and keeps the last records
 * while look-ups fail.
 */
final class Records {
  /** A dial waits this long for new records, if it has old ones. */
  private static final long LOOKUP_NANOS = MILLISECONDS.toNanos(250);
  private static final Pattern LITERAL = Pattern.compile("[\\d.]+|.*:.*");

  private final String host;
  /** Has every record in the resolver's order, with the number of its last failure, or 0. */
  private Map<InetAddress, Long> failedAt = new LinkedHashMap<>();
  private long failures;
  private boolean lookingUp;
  private long askedAt;
  private Throwable lookupFailure;

  Records(String host) {
    this.host = host;
  }

  synchronized int size() {
    return failedAt.size();
  }

  /** Returns the first record that has never failed, or else the one that failed longest ago. */
  synchronized InetAddress pick() throws IOException, InterruptedException {
    if (!lookingUp && (failedAt.isEmpty() || !LITERAL.matcher(host).matches())) {
      Client.newThread(this::lookUp).start();
      lookingUp = true;
      askedAt = System.nanoTime();
    }
    while (lookingUp && failedAt.isEmpty()) {
      wait();
    }
    if (lookingUp) {
      NANOSECONDS.timedWait(this, askedAt + LOOKUP_NANOS - System.nanoTime());
    }
    if (failedAt.isEmpty()) {
      throw new IOException(lookupFailure);
    }
    return Collections.min(failedAt.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  synchronized void noteFailure(InetAddress record) {
    failedAt.replace(record, ++failures);
  }

  private void lookUp() {
    try {
      noteLookup(InetAddress.getAllByName(host), null);
    } catch (IOException | RuntimeException | Error e) {
      noteLookup(null, e);
    }
  }

  private synchronized void noteLookup(InetAddress[] found, Throwable failure) {
    lookingUp = false;
    lookupFailure = failure;
    notifyAll();
    if (found != null) {
      Map<InetAddress, Long> fresh = new LinkedHashMap<>();
      for (InetAddress record : found) {
        fresh.put(record, failedAt.getOrDefault(record, 0L));
      }
      failedAt = fresh;
    }
  }
}
