package dev.tern.input.trail;

import dev.tern.config.store.Catalog;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs whose part of a trail is dropped before its time, once in a while for each. Thread-safe. */
final class DroppedParts {
  private static final Logger LOG = LoggerFactory.getLogger(DroppedParts.class);
  private static final long AGAIN_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Supplier<Catalog> present;
  private final Set<Integer> told = new HashSet<>();
  private long sinceNanos = System.nanoTime();

  DroppedParts(Supplier<Catalog> present) {
    this.present = present;
  }

  /** The system tenant stands for all. It never waits, though the catalog may. */
  synchronized void tell(int owner, String reason) {
    if (System.nanoTime() - sinceNanos > AGAIN_NANOS) {
      sinceNanos = System.nanoTime();
      told.clear();
    }
    if (told.add(owner)) {
      Thread.startVirtualThread(
          () -> LOG.warn("the past of {} is cut short, since {}", name(owner), reason));
    }
  }

  private String name(int owner) {
    if (owner == Resource.SYSTEM_TENANT) {
      return "every tenant";
    }
    Resource tenant = present.get().find(Kind.TENANT, owner);
    return tenant == null ? "a deleted tenant" : "tenant " + tenant.name();
  }
}
