package com.example.velocity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.ProtocolException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The little of HTTP/1.1 that Velocity needs. The JDK's clients cost about as much as the cluster does. */
final class Http {
  private static final int MAX_HEAD = 16 << 10;
  private static final Pattern STATUS = Pattern.compile("http/1\\.1 ([2-5]\\d\\d) ");
  private static final Pattern LENGTH = Pattern.compile("\r\ncontent-length: *(\\d{1,7})\r\n");

  /** A response, which may be the last on its connection. A balancer may have asked another node first. */
  record Response(int status, String body, boolean isLast, boolean mayBeRepeated) {}

  private Http() {}

  static byte[] formatRequest(String target, String headers, String asciiBody) {
    String head = "POST " + target + " HTTP/1.1\r\n" + headers + "Content-Length: " + asciiBody.length() + "\r\n\r\n";
    return (head + asciiBody).getBytes(ISO_8859_1);
  }

  /** Returns null until all has come. Throws for anything but one response of a stated length. */
  static Response parseResponse(byte[] received) throws ProtocolException {
    String text = new String(received, ISO_8859_1);
    int headSize = text.indexOf("\r\n\r\n") + 4;
    if (headSize < 4) {
      if (received.length > MAX_HEAD) {
        throw new ProtocolException("the response's head is too long");
      }
      return null;
    }
    String head = text.substring(0, headSize).toLowerCase(Locale.ROOT);
    Matcher status = STATUS.matcher(head);
    Matcher length = LENGTH.matcher(head);
    if (!status.lookingAt() || !length.find() || head.contains("\r\ntransfer-encoding:")) {
      throw new ProtocolException("the response isn't HTTP/1.1 with a Content-Length");
    }
    int lacking = headSize + Integer.parseInt(length.group(1)) - received.length;
    if (lacking < 0) {
      throw new ProtocolException("the response is longer than it says");
    }
    if (lacking > 0) {
      return null;
    }
    String body = new String(received, headSize, received.length - headSize, UTF_8);
    boolean isLast = head.contains("\r\nconnection: close\r\n");
    return new Response(Integer.parseInt(status.group(1)), body, isLast, head.contains("\r\nmay-be-repeated:"));
  }
}
