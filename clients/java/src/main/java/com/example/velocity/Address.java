package com.example.velocity;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** A proxy or a node, and how to reach it. */
final class Address {
  private static final Pattern FORM = Pattern.compile("(?:\\[([\\w:.]+)]|([\\w.-]+)):(\\d{1,5})");
  /** Has room for the largest request, so that a write never waits. */
  private static final int SEND_BUFFER = 128 << 10;

  final String text;
  final String headers;
  final String host;
  private final int port;
  private final SSLSocketFactory tls;

  /** The last two may be null. */
  Address(String text, SSLSocketFactory tls, String token) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(3)) > 65535) {
      throw new IllegalArgumentException("the address \"" + text + "\" isn't HOST:PORT");
    }
    this.text = text;
    this.headers = "Host: " + text + "\r\n" + (token == null ? "" : "Authorization: Bearer " + token.strip() + "\r\n");
    this.host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    this.port = Integer.parseInt(parts.group(3));
    this.tls = tls;
  }

  /** Returns a factory that trusts only the certificates in a PEM file. */
  static SSLSocketFactory trusting(Path caFile) throws IOException {
    try (InputStream pem = Files.newInputStream(caFile)) {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (Certificate certificate : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        authorities.setCertificateEntry("authority" + authorities.size(), certificate);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(authorities);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IOException("can't use the certificates in " + caFile, e);
    }
  }

  void connect(Socket socket, InetAddress record) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSendBufferSize(SEND_BUFFER);
    socket.connect(new InetSocketAddress(record, port));
  }

  /** Returns a connected socket's TLS layer, or itself if there is no TLS. */
  Socket secure(Socket socket) throws IOException {
    if (tls == null) {
      return socket;
    }
    SSLSocket secured = (SSLSocket) tls.createSocket(socket, host, port, true);
    SSLParameters parameters = secured.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secured.setSSLParameters(parameters);
    secured.startHandshake();
    return secured;
  }
}
