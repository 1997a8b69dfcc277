package dev.tern.config.state;

import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.table.Section;
import dev.tern.node.FeatureLevel;
import dev.tern.node.map.Rollout;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The last rollout of new rules. It is in no group, and nothing else in the state depends on it.
 */
public final class LoggedRollout implements Section {
  private volatile @Nullable Rollout rollout;

  LoggedRollout() {}

  /** Null until the first is logged. Any thread may call this. */
  public @Nullable Rollout get() {
    return rollout;
  }

  /** Refuses one that was made in ignorance of the present one. */
  public void replace(long seenBegan, int seenStep, Rollout next) {
    Rollout now = rollout;
    if (now != null
        && (now.began() > seenBegan || (now.began() == seenBegan && now.step() > seenStep))) {
      throw new Refusal(Problem.Code.CONFLICT, "the rollout has changed meanwhile");
    }
    rollout = next;
  }

  /** A backup's is about the controllers of the cluster that it came from. */
  public void drop() {
    rollout = null;
  }

  @Override
  public int since() {
    return FeatureLevel.STEADY;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    Rollout now = rollout;
    return now == null ? List.of() : List.of(now::write);
  }

  @Override
  public void read(ByteBuf in) {
    rollout = Rollout.read(in);
  }
}
