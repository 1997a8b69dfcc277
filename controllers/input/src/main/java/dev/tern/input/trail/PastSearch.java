package dev.tern.input.trail;

import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.state.GroupTimes;
import dev.tern.config.store.Former;
import dev.tern.config.store.Past;
import dev.tern.input.trail.PastBlock.Step;
import dev.tern.model.Resource;
import dev.tern.stream.Position;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Goes back through a {@link PastTrail}'s files from a state that they reach. It never passes over
 * a group: what it cannot undo is a {@link Refusal} with {@link Code#GONE}.
 */
public final class PastSearch implements Past {
  /**
   * What it may take. Either may throw, to end it.
   *
   * @param pause is run often
   * @param hold see {@link Past#hold}
   */
  public record Pace(Runnable pause, LongConsumer hold) {}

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
  private final ApartParts.Reader apart;
  private final Pace pace;

  PastSearch(List<AuditFile> files, ApartParts.Reader apart, Pace pace) {
    this.apart = apart;
    this.pace = pace;
    this.files = files;
  }

  /**
   * The group whose state the moment stands for.
   *
   * @param times of all groups through {@code now}, or further
   */
  public long groupOf(Moment moment, Position now, GroupTimes times) {
    return switch (moment) {
      case Moment.AfterGroup(long group) -> group;
      case Moment.AtTime(long millis) -> {
        long group =
            walk(now, moment, (block, through, file) -> lastBy(millis, block, through, file));
        long repeatedUntil = times.between(millis, millis).until();
        if (repeatedUntil > millis) {
          checkCameOnce(millis, new Position(now.cluster(), group, 0), repeatedUntil);
        }
        yield group;
      }
    };
  }

  private long lastBy(long millis, PastBlock block, long through, FileChannel file)
      throws IOException {
    if (block.earliest() > millis) {
      return EARLIER;
    } else if (block.to() == through && block.latest() <= millis) {
      return through;
    } else if (block.leap()) {
      throw skipped(new Moment.AtTime(millis));
    }
    return lastWith(time -> time <= millis, block, through, file);
  }

  private long lastWith(LongPredicate time, PastBlock block, long through, FileChannel file)
      throws IOException {
    List<Step> steps =
        block.steps(file, IntStream.of(Resource.SYSTEM_TENANT), new Sieve(_ -> false, _ -> false));
    for (long group = through; group > block.from(); group--) {
      if (time.test(steps.get((int) (group - block.from() - 1)).millis())) {
        return group;
      }
    }
    return EARLIER;
  }

  /**
   * The groups' times have gone back over this one, and nothing tells which clock was right. Only
   * if they went back from a time that is still to come, and before this member's past, does that
   * not matter.
   */
  private void checkCameOnce(long millis, Position found, long repeatedUntil) {
    var moment = new Moment.AtTime(millis);
    String other = "one that this input controller lacks";
    try {
      long later =
          walk(
              found,
              moment,
              (block, through, file) -> {
                if (block.leap() && block.from() < block.to()) {
                  throw skipped(moment);
                }
                return block.leap() ? EARLIER : lastWith(it -> it > millis, block, through, file);
              });
      other = "one before group " + later;
    } catch (Refusal lack) {
      if (lack.problem().code() == Code.GONE && repeatedUntil > System.currentTimeMillis()) {
        return;
      }
    }
    throw new Refusal(
        Code.CONFLICT,
        "a leader's clock went back, so %s may mean group %d or %s; name a group, which 'tern audit' shows"
            .formatted(moment, found.group(), other));
  }

  /** Refuses at once, by the blocks' heads, what a reading would refuse only at its end. */
  public void checkReaches(Position now, long group) {
    read(now, group, () -> {}, () -> false, (_, _, _) -> EARLIER);
  }

  @Override
  public void hold(long bytes) {
    pace.hold.accept(bytes);
  }

  @Override
  public void read(Position from, long group, Reader reader) {
    read(
        from,
        group,
        reader::leap,
        reader::hasEnough,
        (block, through, file) -> {
          IntList owners = block.owners(file, reader::wants);
          IntPredicate forItsIds = owner -> owner >= 0 && !reader.needsAllOf(owner);
          if (owners.intStream().anyMatch(forItsIds) && !block.mayHaveId(file, reader::seeksId)) {
            owners.removeIf(forItsIds);
          }
          if (!owners.isEmpty()) {
            IntStream within =
                IntStream.concat(
                    owners.intStream().filter(owner -> owner >= 0 && reader.needsAllOf(owner)),
                    owners.intStream().filter(forItsIds));
            var sieve = new Sieve(reader::wants, reader::mayNeed);
            List<Step> steps = block.steps(file, within, sieve);
            for (int i = 0; i < owners.size(); i++) {
              if (owners.getInt(i) < 0) {
                addApart(steps, block, ~owners.getInt(i), reader, sieve);
              }
            }
            pace.hold.accept(-sieve.bytes);
            List<Step> after =
                block.leap()
                    ? steps
                    : steps.subList(
                        (int) Math.max(0, group - block.from()), (int) (through - block.from()));
            for (Step step : after.reversed()) {
              step.formers().reversed().forEach(reader::undo);
              reader.groupUndone();
            }
          }
          return EARLIER;
        });
  }

  /** The order within a group is lost. Those that a reader can do without count as the later. */
  private void addApart(List<Step> steps, PastBlock block, int owner, Reader reader, Sieve sieve)
      throws IOException {
    boolean needed = reader.needsAllOf(owner);
    List<Step> part = apart.steps(block.span(), owner, sieve);
    if (part == null && needed) {
      throw new Refusal(
          Code.GONE,
          "this tenant has changed more than this input controller could keep, so its past here"
              + " begins with group "
              + block.to());
    } else if (part == null) {
      reader.lacksSome();
    }
    for (int i = 0; part != null && i < steps.size(); i++) {
      List<Former> formers = steps.get(i).formers();
      formers.addAll(needed ? 0 : formers.size(), part.get(i).formers());
    }
  }

  private void read(
      Position from, long group, Runnable leap, BooleanSupplier enough, Visitor each) {
    var moment = new Moment.AfterGroup(group);
    if (group == from.group() || enough.getAsBoolean()) {
      return;
    }
    var _ =
        walk(
            from,
            moment,
            (block, through, file) -> {
              if (block.leap() && (group > block.from() || through < block.to())) {
                throw skipped(moment);
              } else if (block.leap() && block.from() < block.to()) {
                leap.run();
              }
              if (!enough.getAsBoolean()) {
                var _ = each.visit(block, through, file);
              }
              return group >= block.from() || enough.getAsBoolean() ? group : EARLIER;
            });
  }

  /** Counts what is kept of one block. */
  private final class Sieve implements PastBody.Sieve {
    private final IntPredicate owners;
    private final Predicate<Former> needed;
    private int passed;
    long bytes;

    Sieve(IntPredicate owners, Predicate<Former> needed) {
      this.owners = owners;
      this.needed = needed;
    }

    @Override
    public boolean wants(int owner) {
      if (++passed % 64 == 0) {
        pace.pause.run();
      }
      return owners.test(owner);
    }

    @Override
    public boolean keeps(Former former) {
      long more = needed.test(former) ? former.heapBytes() : 0;
      bytes += more;
      pace.hold.accept(more);
      return more > 0;
    }
  }

  private long walk(Position now, Moment sought, Visitor visitor) {
    long reached = now.group();
    for (AuditFile each : files.reversed()) {
      try (var file = FileChannel.open(each.path())) {
        for (PastBlock block : PastBlock.in(file).reversed()) {
          pace.pause.run();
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
      } catch (IOException _) {
        throw unreadable();
      }
    }
    throw before(sought, reached);
  }

  public static Refusal unreadable() {
    return new Refusal(Code.GONE, "this input controller cannot read its past; ask another");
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
