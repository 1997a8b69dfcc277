package dev.tern.config;

import dev.tern.config.ConfigMachine.Applied;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import dev.tern.stream.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a state machine, on which changes are tried. It is built from the bytes of a snapshot
 * and follows the bytes of the log, so it shares no object with the machine that it copies. One
 * thread at a time may use it.
 */
public final class Sandbox {
  /**
   * What a change would do.
   *
   * @param before all that the tenants in {@code answer} own now
   * @param records what would change of it, and the switches that would be written or deleted
   */
  public record DryRun(Result.Accepted answer, List<Resource> before, List<ConfigRecord> records) {}

  /** The commands of a log entry that took effect, and where they left the machine. */
  public record Step(long timeMillis, List<byte[]> commands, Position reached) {
    /** Leaves out what was refused, and retries that only got their first answer again. */
    @SuppressWarnings("ReferenceEquality") // A retry's answer is an equal copy.
    public static Step of(long timeMillis, List<byte[]> entry, Applied applied, Position reached) {
      List<Result.Accepted> fresh = applied.group() == null ? List.of() : applied.group().answers();
      List<byte[]> commands = new ArrayList<>(entry.size());
      int next = 0;
      for (int i = 0; i < entry.size(); i++) {
        Result result = applied.results().get(i);
        boolean isFresh = next < fresh.size() && result == fresh.get(next);
        if (isFresh || result instanceof Result.Done) {
          commands.add(entry.get(i));
        }
        next += isFresh ? 1 : 0;
      }
      return new Step(timeMillis, commands, reached);
    }
  }

  private final State state;
  private final ConfigMachine machine;
  private boolean sound = true;

  public Sandbox(Image image) {
    state = image.stateWithoutAnswers();
    machine = new ConfigMachine(state, false);
  }

  /** False once it may differ from the machine that it copies. It must then be made anew. */
  public boolean sound() {
    return sound;
  }

  public void follow(Step step) {
    if (sound) {
      sound = false;
      machine.apply(step.timeMillis, step.commands);
      sound = machine.position().equals(step.reached);
    }
  }

  /** Tries a change and takes it back, or throws its {@link Refusal}. */
  public DryRun dryRun(Caller caller, List<Operation> ops, @Nullable Precondition precondition) {
    if (!sound) {
      throw new IllegalStateException("the copy for dry runs is out of step");
    }
    sound = false;
    try {
      Access access = machine.authenticate(caller);
      if (precondition != null) {
        precondition.check(state, access, ops.getFirst());
      }
      DryRun run = tryOut(access, ops);
      sound = true;
      return run;
    } catch (Refusal refusal) {
      sound = true;
      throw refusal;
    }
  }

  private DryRun tryOut(Access access, List<Operation> ops) {
    Transaction transaction = state.begin(access);
    transaction.run(ops);
    Result.Accepted answer = transaction.answer();
    NetEffect effect = new NetEffect();
    transaction.report(effect);
    transaction.rollBack();
    List<Resource> before = new ArrayList<>();
    answer.tenants().forEach(tenant -> before.addAll(machine.resourcesOf(tenant)));
    return new DryRun(answer, before, effect.records());
  }
}
