package dev.tern.node;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One node's PEM files: the cluster's authority, its certificate, and its PKCS #8 key. */
public record Tls(Path authority, Path certificate, Path key) {
  /** The named node's files, or null if the cluster runs without TLS. */
  public static @Nullable Tls of(ClusterFile cluster, String name) {
    String tls = cluster.tls();
    if (tls == null) {
      return null;
    }
    Path folder = Path.of(tls);
    return new Tls(
        folder.resolve("ca.pem"), folder.resolve(name + ".pem"), folder.resolve(name + ".key"));
  }

  public Instant certificateExpires() {
    return lastEnd(certificate);
  }

  /** While the authority is being replaced, this is the new one's end. */
  public Instant authorityExpires() {
    return lastEnd(authority);
  }

  private static Instant lastEnd(Path file) {
    return read(file).stream()
        .map(each -> each.getNotAfter().toInstant())
        .max(Instant::compareTo)
        .orElseThrow();
  }

  static List<X509Certificate> read(Path file) {
    try (InputStream pem = Files.newInputStream(file)) {
      var all = CertificateFactory.getInstance("X.509").generateCertificates(pem);
      if (all.isEmpty()) {
        throw new CertificateException("it holds none");
      }
      return all.stream().map(X509Certificate.class::cast).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (CertificateException e) {
      throw new IllegalArgumentException(file + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }

  /** The cause, if a handshake failed because the other end's certificate is out of date. */
  public static Optional<String> outOfDate(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateExpiredException) {
        return Optional.of("its certificate has expired (" + cause.getMessage() + ")");
      } else if (cause instanceof CertificateNotYetValidException) {
        return Optional.of("its certificate is not valid yet (" + cause.getMessage() + ")");
      }
    }
    return Optional.empty();
  }

  /** A host's name may end in a dot, but not in a certificate, nor for the JDK's HTTP client. */
  public static String nameOf(String host) {
    return host.endsWith(".") ? host.substring(0, host.length() - 1) : host;
  }

  /** For a listener: {@code REQUIRE} between controllers, {@code NONE} for the API. */
  public SslContext server(ClientAuth clients) {
    return build(
        SslContextBuilder.forServer(certificate.toFile(), key.toFile()).clientAuth(clients));
  }

  /** For dialing a controller, whose certificate must name its host. */
  public SslContext client() {
    return build(dialer().endpointIdentificationAlgorithm("HTTPS"));
  }

  /** The same for the JDK's HTTP client, which checks the host itself. */
  public SSLContext jdkClient() {
    return ((JdkSslContext) build(dialer().sslProvider(SslProvider.JDK))).context();
  }

  /** For dialing a switch, which is known by its datapath id and not by a host name. */
  public SslContext switchClient() {
    return build(dialer().endpointIdentificationAlgorithm(null));
  }

  private SslContextBuilder dialer() {
    return SslContextBuilder.forClient().keyManager(certificate.toFile(), key.toFile());
  }

  private SslContext build(SslContextBuilder builder) {
    try {
      // The store never leaves memory, and the default kind takes long to encrypt the key.
      return builder
          .keyStoreType("JKS")
          .trustManager(RevokedSubjects.trusting(read(authority)))
          .build();
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot use " + authority, e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use " + certificate, e);
    }
  }
}
