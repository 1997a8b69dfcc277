package dev.tern.input.admission;

import dev.tern.config.command.Budget;
import dev.tern.config.command.Command;
import dev.tern.config.command.Cost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Times each change on the apply thread, and leaves all reckoning to {@link Admission}'s. */
public final class ApplyTimer implements Consumer<@Nullable Cost> {
  private final Admission admission;
  private final BooleanSupplier caughtUp;
  private List<Admission.Applied> changes = List.of();
  private long lastNanos;

  public ApplyTimer(Admission admission, BooleanSupplier caughtUp) {
    this.admission = admission;
    this.caughtUp = caughtUp;
  }

  public ApplyTimer start() {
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

  /** What is applied late is out of date. Only its verdicts count, since changes wait for those. */
  public void finish(List<byte[]> commands) {
    boolean current = caughtUp.getAsBoolean();
    for (byte[] command : commands) {
      Budget budget = Budget.in(command);
      if (budget != null && current) {
        admission.heard(budget);
      } else if (budget != null) {
        admission.heardVerdicts(budget);
      } else if (current && command[0] == Command.TellRefused.TYPE) {
        admission.heard((Command.TellRefused) Command.decode(command));
      } else if (current && command[0] == Command.Withdraw.TYPE) {
        admission.heard((Command.Withdraw) Command.decode(command));
      }
    }
    if (current) {
      admission.applied(changes);
    }
    changes = List.of();
  }
}
