package dev.tern.agent.services;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tern.agent.services.GuestRequest.Unfit;
import dev.tern.universal.ServedPort;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Passes a guest's request to the compute service, with the instance's id signed as Nova expects.
 * The answer is streamed, so it may have any size. A connection serves one request.
 */
final class MetadataRelay {
  private static final int CONNECT_MILLIS = 3000;
  private static final int READ_MILLIS = 30_000;
  private static final String HMAC = "HmacSHA256";
  private static final List<String> RETURNED =
      List.of(
          "Content-Type",
          "Content-Length",
          "Content-Encoding",
          "Retry-After",
          "Allow",
          "WWW-Authenticate");

  static {
    // Java would send a POST again if its answer does not come.
    System.setProperty("sun.net.http.retryPost", "false");
  }

  private final String url;
  private final Path secret;
  private final HostLookup host;
  private volatile String trouble = "";

  /** The URL is empty if the operator has given none. The secret is read for each request. */
  MetadataRelay(String url, Path secret) {
    this(
        url,
        secret,
        new HostLookup(() -> InetAddress.getByName(URI.create(url).toURL().getHost())));
  }

  MetadataRelay(String url, Path secret, HostLookup host) {
    this.host = host;
    this.url = url.replaceFirst("/+$", "");
    this.secret = secret;
  }

  /** Why the compute service was last out of reach, or nothing. No guest can cause that. */
  String trouble() {
    return trouble;
  }

  /** Sees whether the trouble is over. It sends no request. */
  void recheck() {
    if (!trouble.isEmpty()) {
      try {
        sign("");
        HttpURLConnection link = open("/");
        link.connect();
        link.disconnect();
        trouble = "";
      } catch (IOException _) {
        // It is not.
      }
    }
  }

  /** Looks the port up once its request is there. */
  interface Asker {
    ServedPort find() throws IOException;
  }

  void serve(InputStream in, OutputStream out, Asker asker) throws IOException {
    try {
      GuestRequest request = GuestRequest.read(in, out);
      HttpURLConnection link = ask(request, asker);
      try {
        passBack(link, out);
      } finally {
        link.disconnect();
      }
    } catch (Unfit unfit) {
      String body = unfit.getMessage() + "\n";
      String headers = "Content-Type: text/plain\r\nContent-Length: " + body.length() + "\r\n";
      if (unfit.status.equals(HttpResponseStatus.METHOD_NOT_ALLOWED)) {
        headers += "Allow: " + String.join(", ", GuestRequest.METHODS) + "\r\n";
      }
      out.write(
          (head(unfit.status, headers) + (unfit.method.equals("HEAD") ? "" : body))
              .getBytes(ISO_8859_1));
    }
  }

  /**
   * Returns once the answer has begun. A fault is never a 404, which a guest would take as final.
   */
  private HttpURLConnection ask(GuestRequest request, Asker asker) throws Unfit {
    HttpURLConnection link = null;
    try {
      ServedPort port = asker.find();
      if (port.instance().isEmpty()) {
        throw new Unfit(
            request.method(), HttpResponseStatus.NOT_FOUND, "this port has no instance_id");
      }
      link = connect(request, port);
      if (link.getDoOutput()) {
        link.getOutputStream().write(request.body());
      }
      if (link.getResponseCode() < HttpURLConnection.HTTP_OK) {
        throw new IOException("its answer is not HTTP");
      }
      return link;
    } catch (IOException _) {
      if (link != null) {
        link.disconnect();
      }
      throw new Unfit(
          request.method(),
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "metadata cannot be had just now");
    }
  }

  private HttpURLConnection connect(GuestRequest request, ServedPort port) throws IOException {
    try {
      HttpURLConnection link = open(request.target());
      link.setRequestMethod(request.method());
      link.setRequestProperty("Accept", "*/*");
      request.headers().forEach(link::setRequestProperty);
      link.setRequestProperty("X-Instance-ID", port.instance());
      link.setRequestProperty("X-Instance-ID-Signature", sign(port.instance()));
      link.setRequestProperty("X-Forwarded-For", NetUtil.intToIpAddress(port.ip()));
      if (!port.project().isEmpty()) {
        link.setRequestProperty("X-Tenant-ID", port.project());
      }
      link.setDoOutput(
          request.method().equals("POST")); // If it streamed, a 401 would lose its body.
      link.connect();
      trouble = "";
      return link;
    } catch (IOException e) {
      trouble =
          "its guests get no metadata"
              + (url.isEmpty() ? ": " + e.getMessage() : " from " + url + ": " + e);
      throw e;
    }
  }

  private HttpURLConnection open(String target) throws IOException {
    if (url.isEmpty()) {
      throw new IOException("tern-attach was given no --metadata");
    }
    var link = (HttpURLConnection) URI.create(url + target).toURL().openConnection(Proxy.NO_PROXY);
    link.setInstanceFollowRedirects(false);
    long began = System.nanoTime();
    host.await(CONNECT_MILLIS);
    long left = CONNECT_MILLIS - NANOSECONDS.toMillis(System.nanoTime() - began);
    link.setConnectTimeout((int) Math.max(1, left));
    link.setReadTimeout(READ_MILLIS);
    link.setRequestProperty("Connection", "close"); // So no two guests ever share one.
    return link;
  }

  private String sign(String instance) throws IOException {
    byte[] key = Files.readString(secret).strip().getBytes(UTF_8);
    if (key.length == 0) {
      throw new IOException(secret + " is empty");
    }
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(key, HMAC));
      return HexFormat.of().formatHex(mac.doFinal(instance.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }

  private void passBack(HttpURLConnection link, OutputStream out) throws IOException {
    var headers = new StringBuilder();
    for (String name : RETURNED) {
      String value = link.getHeaderField(name);
      if (value != null) {
        headers.append(name).append(": ").append(value).append("\r\n");
      }
    }
    location(link).ifPresent(path -> headers.append("Location: ").append(path).append("\r\n"));
    int code = link.getResponseCode();
    out.write(head(HttpResponseStatus.valueOf(code), headers.toString()).getBytes(ISO_8859_1));
    try (InputStream body = code < 400 ? link.getInputStream() : link.getErrorStream()) {
      if (body != null) {
        body.transferTo(out);
      }
    }
  }

  /** As the guest must ask for it. It can reach nothing outside the operator's URL. */
  private Optional<String> location(HttpURLConnection link) {
    try {
      return Optional.ofNullable(link.getHeaderField("Location"))
          .map(given -> URI.create(link.getURL().toString()).resolve(given).toString())
          .filter(target -> target.startsWith(url + "/"))
          .map(target -> target.substring(url.length()));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static String head(HttpResponseStatus status, String headers) {
    return "HTTP/1.1 " + status + "\r\nConnection: close\r\n" + headers + "\r\n";
  }
}
