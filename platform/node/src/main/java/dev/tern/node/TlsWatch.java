package dev.tern.node;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a running controller's TLS files: the revocations in {@code ca.pem}, and the renewal of
 * its certificate or the authority's. Asking has them read again now and then, on a thread of their
 * own, so a disk that hangs holds up no link. Thread-safe.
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
  private final List<X509Certificate> trustedAtStart;
  private X509Certificate own;

  /** It stays so, since the first file that is taken up may not be the one that was meant. */
  private boolean endedSoon;

  private @Nullable String lastProblem;
  private @Nullable String loggedProblem;
  private volatile long readNanos = System.nanoTime();
  private volatile RevokedSubjects revoked = new RevokedSubjects();
  private volatile Contexts contexts;

  TlsWatch(Tls files) {
    this.files = files;
    own = Tls.read(files.certificate()).getFirst();
    trustedAtStart = Tls.read(files.authority());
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
        if (CertificateExpiries.end(CertificateExpiries.AUTHORITY).isPresent()) {
          CertificateExpiries.watch(CertificateExpiries.AUTHORITY, files.authorityExpires());
        }
      }
      takeRenewal();
      lastProblem = null;
      loggedProblem = null;
    } catch (IOException | UncheckedIOException | IllegalArgumentException | ProtocolException e) {
      // The first time, they may be just being replaced.
      String problem = String.valueOf(e.getMessage());
      if (problem.equals(lastProblem) && !problem.equals(loggedProblem)) {
        LOG.warn("goes on with the TLS files that it had: {}", problem);
        loggedProblem = problem;
      }
      lastProblem = problem;
    } finally {
      readNanos = System.nanoTime();
      reading.set(false);
    }
  }

  /**
   * Open links stay, so a cluster whose certificates have expired is renewed with no gap. Another
   * key or signer may be a step of replacing the authority, and waits for a restart while there is
   * time.
   */
  private void takeRenewal() {
    List<X509Certificate> chain = Tls.read(files.certificate());
    X509Certificate filed = chain.getFirst();
    if (filed.equals(own)) {
      return;
    }
    String name = Identity.of(own).name();
    endedSoon |= CertificateExpiries.warning(name, own.getNotAfter().toInstant()).isPresent();
    boolean later = Identity.of(filed).expires().isAfter(Identity.of(own).expires());
    boolean renews =
        filed.getPublicKey().equals(own.getPublicKey())
            && later
            && trustedAtStart.stream().anyMatch(it -> signed(it, filed) && signed(it, own));
    boolean endsSoon =
        CertificateExpiries.warning(name, filed.getNotAfter().toInstant()).isPresent();
    if (!(renews || (endedSoon && (!endsSoon || later)))) {
      return;
    }
    if (!Identity.of(filed).name().equals(name) || !hosts(filed).containsAll(hosts(own))) {
      throw new IllegalArgumentException(files.certificate() + " is for another node or host");
    }
    if (!isSignedByAny(trustedAtStart, chain) || !isSignedByAny(authorities, chain)) {
      throw new IllegalArgumentException(
          files.certificate() + " is not signed by the authority that this node trusts");
    }
    if (revoked.include(filed)) {
      throw new IllegalArgumentException(files.certificate() + " is revoked");
    }
    OwnCertificate.requireUsable(files, name);
    contexts = new Contexts(files);
    own = filed;
    LOG.info("took up the renewed certificate, which ends at {}", own.getNotAfter().toInstant());
    CertificateExpiries.watch(name, own.getNotAfter().toInstant());
  }

  private static Collection<List<?>> hosts(X509Certificate certificate) {
    try {
      return Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
    } catch (CertificateParsingException e) {
      throw new IllegalArgumentException("a certificate's hosts cannot be read", e);
    }
  }

  private static boolean isSignedByAny(List<X509Certificate> signers, List<X509Certificate> chain) {
    return signers.stream().anyMatch(signer -> chain.stream().anyMatch(it -> signed(signer, it)));
  }

  private static boolean signed(X509Certificate signer, X509Certificate certificate) {
    try {
      certificate.verify(signer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
