package dev.tern.client;

import dev.tern.node.Json;
import dev.tern.node.Tls;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/**
 * Where a cluster's API is, and how to be let in.
 *
 * @param api the base address of each input controller. It may have a path, as behind a proxy
 * @param ca a PEM file with the authority behind the controllers' certificates; without one, the
 *     JDK's authorities are trusted
 */
public record ApiAccess(List<URI> api, String token, @Nullable String ca) {
  public ApiAccess {
    if (api == null || api.isEmpty()) {
      throw new IllegalArgumentException("no API address was given");
    }
    for (URI address : api) {
      if (!("http".equals(address.getScheme()) || "https".equals(address.getScheme()))
          || address.getHost() == null
          || address.getRawQuery() != null
          || address.getRawFragment() != null) {
        throw new IllegalArgumentException(
            "'" + address + "' is not an API address such as https://HOST:8400");
      }
    }
    token = token == null ? "" : token.strip();
    if (!token.matches("[!-~]+")) {
      throw new IllegalArgumentException("the token is empty, or is not one word of ASCII");
    }
    api = api.stream().map(ApiAccess::dialable).toList();
  }

  private static URI dialable(URI address) {
    String host = address.getHost();
    String text = address.toString().replace("//" + host, "//" + Tls.nameOf(host));
    // People copy the address with the start that all routes share.
    return URI.create(text.replaceFirst("(?<!/)(/+v1)?/*$", ""));
  }

  /** Where a route is, such as {@code /v1/status}, under one of the base addresses. */
  public static URI locate(URI base, String path) {
    return URI.create(base + path);
  }

  /** Reads a {@code cluster.json}. A relative {@code ca} is taken from the file's folder. */
  public static ApiAccess read(Path file) {
    ApiAccess saved;
    try {
      saved =
          Json.MAPPER
              .readerFor(ApiAccess.class)
              .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(file);
    } catch (JacksonException e) {
      String cause = e.getCause() == null ? e.getOriginalMessage() : e.getCause().getMessage();
      throw new IllegalArgumentException("cannot read " + file + ": " + cause, e);
    }
    return saved.ca == null
        ? saved
        : new ApiAccess(saved.api, saved.token, file.resolveSibling(saved.ca).toString());
  }

  /** The same access through just one input controller. */
  public ApiAccess only(int index) {
    return new ApiAccess(List.of(api.get(index)), token, ca);
  }

  /** A TLS context that trusts {@link #ca}, or nobody if no address needs TLS. */
  public SSLContext sslContext() {
    try {
      var context = SSLContext.getInstance("TLS");
      if (api.stream().noneMatch(address -> address.getScheme().equals("https"))) {
        // Reading the JDK's authorities would be a fifth of a command's time.
        context.init(new KeyManager[0], new TrustManager[0], null);
        return context;
      }
      if (ca == null) {
        return SSLContext.getDefault();
      }
      var trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      try (InputStream pem = Files.newInputStream(Path.of(ca))) {
        for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
          trusted.setCertificateEntry("ca-" + trusted.size(), each);
        }
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(ca + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return api.toString(); // Without the token, which must stay out of logs.
  }
}
