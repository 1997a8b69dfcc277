package dev.tern.node;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a running controller's TLS files: the revocations in {@code ca.pem}, and the renewal of a
 * certificate that ends soon. Asking has them read again now and then, on a thread of their own, so
 * a disk that hangs holds up no link. Thread-safe.
 */
final class TlsWatch {
  private static final Logger LOG = LoggerFactory.getLogger(TlsWatch.class);
  private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The settings for each kind of new connection. */
  record Contexts(
      SslContext listening, SslContext toController, SslContext toSwitch, SslContext http) {
    Contexts(Tls files) {
      this(
          files.server(ClientAuth.REQUIRE),
          files.client(),
          files.switchClient(),
          files.server(ClientAuth.NONE));
    }
  }

  final Tls files;
  private final AtomicBoolean reading = new AtomicBoolean();
  private List<X509Certificate> authorities = List.of();
  private Identity own;
  private volatile long readNanos = System.nanoTime();
  private volatile RevokedSubjects revoked = new RevokedSubjects();
  private volatile Contexts contexts;

  TlsWatch(Tls files) {
    this.files = files;
    own = identityInFile();
    contexts = new Contexts(files);
  }

  /** The same object until the file changes. */
  RevokedSubjects revoked() {
    readIfDue();
    return revoked;
  }

  Contexts contexts() {
    readIfDue();
    return contexts;
  }

  private void readIfDue() {
    if (System.nanoTime() - readNanos > REST_NANOS && !reading.getAndSet(true)) {
      Thread.ofPlatform().name("tls-files").daemon().start(this::read);
    }
  }

  private void read() {
    try {
      List<X509Certificate> now = Tls.read(files.authority());
      if (!now.equals(authorities)) {
        revoked = RevokedSubjects.of(now);
        authorities = now;
      }
      if (CertificateExpiries.warning(own.name(), own.expires()).isPresent()) {
        takeRenewal();
      }
    } catch (IOException | UncheckedIOException | IllegalArgumentException _) {
      // They are just being replaced.
    } finally {
      readNanos = System.nanoTime();
      reading.set(false);
    }
  }

  /** Open links stay, so a cluster whose certificates have expired is renewed with no gap. */
  private void takeRenewal() {
    Identity filed = identityInFile();
    if (filed.name().equals(own.name()) && filed.expires().isAfter(own.expires())) {
      OwnCertificate.requireUsable(files, own.name());
      contexts = new Contexts(files);
      own = filed;
      LOG.info("took up the renewed certificate, which ends at {}", own.expires());
      CertificateExpiries.watch(own.name(), own.expires());
    }
  }

  private Identity identityInFile() {
    return Identity.of(Tls.read(files.certificate()).getFirst());
  }
}
