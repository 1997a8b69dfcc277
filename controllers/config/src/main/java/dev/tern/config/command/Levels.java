package dev.tern.config.command;

import dev.tern.config.field.Field;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Avoided;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Schema;
import dev.tern.model.Kind;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The cluster's {@link FeatureLevel}, and the groups at which it rose. Immutable. */
public final class Levels {
  public static final Levels FIRST = new Levels(List.of());

  private record Step(int level, long firstGroup) {}

  private final List<Step> steps;
  private final int current;

  private Levels(List<Step> steps) {
    this.steps = steps;
    current = steps.isEmpty() ? FeatureLevel.FIRST : steps.getLast().level;
  }

  public int current() {
    return current;
  }

  public boolean has(Feature feature) {
    return feature.at(current());
  }

  /** The level at which a group was applied. Those before there were levels count as the first. */
  public int at(long group) {
    int level = FeatureLevel.FIRST;
    for (Step step : steps) {
      level = step.firstGroup <= group ? step.level : level;
    }
    return level;
  }

  /** Throws a {@link Refusal} if the cluster has not reached the level. */
  public void require(int level) {
    if (level > current()) {
      throw tooLow(level);
    }
  }

  /** Throws a {@link Refusal} that names the first kind or field whose level is not reached. */
  public void require(List<Operation> ops) {
    for (int i = 0; current() < FeatureLevel.TOP && i < ops.size(); i++) {
      Operation op = ops.get(i);
      Kind kind = op.target().kind();
      if (op.readAt() != 0 && !has(Feature.READ_REVISIONS)) {
        throw tooLow(FeatureLevel.GUESTS).in("revision").at(i, op.target());
      }
      if (!op.avoid().isEmpty() && !has(Feature.AVOIDED_ADDRESSES)) {
        throw tooLow(FeatureLevel.REGION).in(Avoided.MEMBER).at(i, op.target());
      }
      int avoiding =
          op.avoid().isEmpty() ? 0 : Avoided.typeFor(kind).level().applyAsInt(op.avoid());
      if (avoiding > current()) {
        throw tooLow(avoiding).in(Avoided.MEMBER).at(i, op.target());
      }
      if (kind.level() > current()) {
        throw tooLow(kind.level()).in("kind").at(i, op.target());
      }
      for (Field<?> field : Schema.of(kind).fields.members()) {
        int level = op.fields().levelOf(field);
        if (level > current()) {
          throw tooLow(level).in(field).at(i, op.target());
        }
      }
    }
  }

  /** An operator's call in the safest form that this level takes. */
  public Command fit(Command.OnBehalf request) {
    return current() >= request.level() ? request : request.call();
  }

  /** Drops from a request what this level ignores, as the answers that it has kept did. */
  public List<Operation> fit(List<Operation> ops) {
    return fit(current(), ops);
  }

  /** The same for another level. It gives the same list if there is nothing to drop. */
  public static List<Operation> fit(int level, List<Operation> ops) {
    Predicate<Operation> ignored =
        op ->
            op.readAt() != 0
                && !(op.verb() == Operation.Verb.DELETE
                        ? Feature.GUARDED_DELETES
                        : Feature.READ_REVISIONS)
                    .at(level);
    return Feature.GUARDED_DELETES.at(level) || ops.stream().noneMatch(ignored)
        ? ops
        : ops.stream().map(op -> ignored.test(op) ? op.unread() : op).toList();
  }

  private Refusal tooLow(int level) {
    return new Refusal(
        Code.UPGRADING,
        "this needs feature level "
            + level
            + ", and the cluster is at "
            + current()
            + "; the level rises once every controller in the cluster file runs this release");
  }

  public Levels raisedTo(int level, long firstGroup) {
    if (level > FeatureLevel.TOP) {
      throw new IllegalStateException(
          "the cluster is at feature level " + level + ", which needs a newer version of Tern");
    }
    return new Levels(
        Stream.concat(steps.stream(), Stream.of(new Step(level, firstGroup))).toList());
  }

  public void write(ByteBuf out) {
    Wire.writeList(out, steps, (to, step) -> to.writeInt(step.level).writeLong(step.firstGroup));
  }

  public static Levels read(ByteBuf in) {
    Levels levels = FIRST;
    for (int count = Wire.readCount(in); count > 0; count--) {
      levels = levels.raisedTo(in.readInt(), in.readLong());
    }
    return levels;
  }
}
