package dev.tern.input.health;

import dev.tern.confirm.tier.Divergence;
import dev.tern.consensus.ReplicatedLog;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Weighs the chassis layer's evidence that the log has gone back, and passes it to the log. One
 * controller's word needs another's, unless the cluster has no other. Used from one thread.
 */
public final class Witnesses implements Consumer<Divergence> {
  /** A witness repeats itself much more often. */
  private static final long LASTS_NANOS = 2_000_000_000L;

  /** As {@link ReplicatedLog#doubt}. */
  public interface Doubts {
    void raise(long era, String evidence, boolean corroborated);
  }

  private final IntSupplier chassis;
  private final LongSupplier era;
  private final LongSupplier historyBegan;
  private final LongSupplier clockNanos;
  private final Doubts doubts;
  private final Map<String, Long> heardNanos = new HashMap<>();

  public Witnesses(
      IntSupplier chassis,
      LongSupplier era,
      LongSupplier historyBegan,
      LongSupplier clockNanos,
      Doubts doubts) {
    this.chassis = chassis;
    this.era = era;
    this.historyBegan = historyBegan;
    this.clockNanos = clockNanos;
    this.doubts = doubts;
  }

  @Override
  public void accept(Divergence seen) {
    // In this order, late news of one history is never held against the next.
    long inEra = era.getAsLong();
    if (seen.committed() < historyBegan.getAsLong()) {
      return;
    }
    long now = clockNanos.getAsLong();
    heardNanos.put(seen.replica(), now);
    heardNanos.values().removeIf(then -> now - then > LASTS_NANOS);
    doubts.raise(
        inEra,
        seen.witness() + ", and the log ends at group " + seen.committed(),
        heardNanos.size() >= Math.min(2, chassis.getAsInt()));
  }
}
