package dev.tern.input;

import dev.tern.config.Budget;
import dev.tern.config.Cost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Times each change on the apply thread, and leaves all reckoning to {@link Admission}'s. */
final class Meter implements Consumer<@Nullable Cost> {
  private final Admission admission;
  private final BooleanSupplier caughtUp;
  private List<Admission.Applied> changes = List.of();
  private long lastNanos;

  Meter(Admission admission, BooleanSupplier caughtUp) {
    this.admission = admission;
    this.caughtUp = caughtUp;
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
    }
    lastNanos = now;
  }

  /** What is replayed at a start is long out of date. */
  void finish(List<byte[]> commands) {
    if (caughtUp.getAsBoolean()) {
      for (byte[] command : commands) {
        Budget budget = Budget.in(command);
        if (budget != null) {
          admission.heard(budget);
        }
      }
      admission.applied(changes);
    }
    changes = List.of();
  }
}
