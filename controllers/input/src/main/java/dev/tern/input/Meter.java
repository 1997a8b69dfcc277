package dev.tern.input;

import dev.tern.config.Cost;
import dev.tern.config.Sizes;
import dev.tern.config.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells {@link Admission} what each entry of the log cost. It runs on the apply thread. */
final class Meter implements Consumer<@Nullable Cost> {
  private final Sizes sizes;
  private final Admission admission;
  private final BooleanSupplier caughtUp;
  private List<Admission.Applied> changes = new ArrayList<>();
  private long lastNanos;

  Meter(Sizes sizes, Admission admission, BooleanSupplier caughtUp) {
    this.sizes = sizes;
    this.admission = admission;
    this.caughtUp = caughtUp;
  }

  /** The machine was founded or loaded. */
  void restart() {
    sizes.restart();
  }

  Meter start() {
    changes = new ArrayList<>();
    lastNanos = System.nanoTime();
    return this;
  }

  @Override
  public void accept(@Nullable Cost cost) {
    long now = System.nanoTime();
    if (cost != null) {
      changes.add(new Admission.Applied(cost, now - lastNanos));
      if (cost.answer() != null) {
        cost.answer().tenants().forEach(sizes::measure);
      }
    }
    lastNanos = now;
  }

  /** What is replayed at a start is long out of date. */
  void finish(List<byte[]> commands) {
    if (caughtUp.getAsBoolean()) {
      for (byte[] command : commands) {
        Usage report = Usage.in(command);
        if (report != null) {
          admission.heard(report);
        }
      }
      admission.charge(changes);
    }
    changes = List.of();
  }
}
