package dev.tern.input.trail;

import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.store.Former;
import dev.tern.config.store.Rewind;
import dev.tern.input.trail.PastBlock.Step;
import dev.tern.model.Resource;
import dev.tern.stream.Position;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Goes back through a {@link PastTrail}'s files from a state that they reach. It never passes over
 * a group: what it cannot undo is a {@link Refusal} with {@link Code#GONE}.
 */
public final class PastSearch {
  /** Stands for a moment that is not in the block. */
  private static final long EARLIER = -1;

  private interface Visitor {
    /**
     * Takes a block that counts up to a group, which may be before its end.
     *
     * @return the group at which the search ends, or {@link #EARLIER}
     */
    long visit(PastBlock block, long through, FileChannel file) throws IOException;
  }

  private final List<AuditFile> files;
  private final BooleanSupplier abandoned;

  PastSearch(List<AuditFile> files, BooleanSupplier abandoned) {
    this.abandoned = abandoned;
    this.files = files;
  }

  /** The group whose state the moment stands for. */
  public long groupOf(Moment moment, Position now) throws IOException {
    return switch (moment) {
      case Moment.AfterGroup(long group) -> group;
      case Moment.AtTime(long millis) ->
          walk(now, moment, (block, through, file) -> lastBy(millis, block, through, file));
    };
  }

  private static long lastBy(long millis, PastBlock block, long through, FileChannel file)
      throws IOException {
    if (block.earliest() > millis) {
      return EARLIER;
    } else if (block.to() == through && block.latest() <= millis) {
      return through;
    } else if (block.leap()) {
      throw skipped(new Moment.AtTime(millis));
    }
    List<Step> steps = block.steps(file, Resource.SYSTEM_TENANT);
    for (long group = through; group > block.from(); group--) {
      if (steps.get((int) (group - block.from() - 1)).millis() <= millis) {
        return group;
      }
    }
    return EARLIER;
  }

  /** Undoes one owner's part of every group after this one. */
  public void undo(Rewind rewind, long group, int owner) throws IOException {
    read(rewind.now().position(), group, owner, rewind::undo);
  }

  /** Gives what that part has replaced, the latest first. */
  public void read(Position now, long group, int owner, Consumer<Former> sink) throws IOException {
    var moment = new Moment.AfterGroup(group);
    if (group == now.group()) {
      return;
    }
    var _ =
        walk(
            now,
            moment,
            (block, through, file) -> {
              if (block.leap() && (group > block.from() || through < block.to())) {
                throw skipped(moment);
              }
              if (block.mayHold(file, owner)) {
                List<Step> steps = block.steps(file, owner);
                List<Step> after =
                    block.leap()
                        ? steps
                        : steps.subList(
                            (int) Math.max(0, group - block.from()),
                            (int) (through - block.from()));
                after.reversed().forEach(step -> step.formers().reversed().forEach(sink));
              }
              return group >= block.from() ? group : EARLIER;
            });
  }

  private long walk(Position now, Moment sought, Visitor visitor) throws IOException {
    long reached = now.group();
    for (AuditFile each : files.reversed()) {
      if (abandoned.getAsBoolean()) {
        throw new InterruptedIOException("its caller has left");
      }
      try (var file = FileChannel.open(each.path())) {
        for (PastBlock block : PastBlock.in(file).reversed()) {
          if (block.cluster() != now.cluster() || block.to() < reached) {
            throw before(sought, reached);
          }
          if (block.from() < reached || block.to() == reached) {
            long found = visitor.visit(block, reached, file);
            if (found != EARLIER) {
              return found;
            }
            reached = block.from();
          }
        }
      } catch (NoSuchFileException _) {
        break;
      }
    }
    throw before(sought, reached);
  }

  private static Refusal before(Moment sought, long oldest) {
    return new Refusal(
        Code.GONE,
        sought + " is before this input controller's past, which begins with group " + oldest);
  }

  private static Refusal skipped(Moment sought) {
    return new Refusal(Code.GONE, "this input controller was away at " + sought + "; ask another");
  }
}
