package dev.tern.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Follows the revocations in a running controller's {@code ca.pem}. The file is read on a thread of
 * its own, so a disk that hangs holds up no link. Thread-safe.
 */
final class RevocationWatch {
  private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Path file;
  private final AtomicBoolean reading = new AtomicBoolean();
  private List<X509Certificate> authorities = List.of();
  private volatile long readNanos = System.nanoTime();
  private volatile RevokedSubjects latest = new RevokedSubjects();

  RevocationWatch(Path file) {
    this.file = file;
  }

  /** The same object until the file changes. It has the file read again now and then. */
  RevokedSubjects latest() {
    if (System.nanoTime() - readNanos > REST_NANOS && !reading.getAndSet(true)) {
      Thread.ofPlatform().name("revocations").daemon().start(this::read);
    }
    return latest;
  }

  private void read() {
    try {
      List<X509Certificate> now = Tls.read(file);
      if (!now.equals(authorities)) {
        latest = RevokedSubjects.of(now);
        authorities = now;
      }
    } catch (IOException | UncheckedIOException | IllegalArgumentException _) {
      // It is just being replaced.
    } finally {
      readNanos = System.nanoTime();
      reading.set(false);
    }
  }
}
