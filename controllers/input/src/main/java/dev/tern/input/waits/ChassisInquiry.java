package dev.tern.input.waits;

import dev.tern.confirm.tier.AbsenceJudge;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.health.ClusterHealth;
import dev.tern.node.ArrayBuf;
import dev.tern.node.Loop;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Finds out which chassis controllers the other members hear, by each one's {@code /status} or its
 * next note on the log's links, whichever comes first. The API is crowded just when waits are held
 * up, and release 0.7.0 sends no notes. A zone that is cut off takes a member with it, so one that
 * has just been silent is not waited for again.
 */
public final class ChassisInquiry implements AbsenceJudge.Inquiry {
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** What one member says. */
  public record Hearing(boolean ready, Set<String> chassis) {
    /** The note starts with this, and goes on with the rest. */
    public byte[] toNote(byte[] rest) {
      return Wire.toBytes(
          out -> {
            Wire.writeList(out.writeBoolean(ready), chassis, Wire::writeString);
            out.writeBytes(rest);
          });
    }

    public static Hearing read(ByteBuf in) {
      return new Hearing(in.readBoolean(), Set.copyOf(Wire.readList(in, Wire::readString)));
    }
  }

  /** See {@link ReplicatedLog#noteOf}. */
  public interface Notes {
    Optional<byte[]> of(String member, long sinceNanos);
  }

  private final ClusterHealth health;
  private final Notes notes;
  private final Loop loop;
  private final Supplier<List<String>> members;

  /** When each member was last found silent, unless it has answered since. */
  private final Map<String, Long> silentAt = new ConcurrentHashMap<>();

  /**
   * For questions that are asked on the loop.
   *
   * @param members the names of the input controllers that vote
   */
  public ChassisInquiry(
      ClusterHealth health, Notes notes, Loop loop, Supplier<List<String>> members) {
    this.notes = notes;
    this.health = health;
    this.loop = loop;
    this.members = members;
  }

  @Override
  public void ask(Consumer<Optional<Set<String>>> answer) {
    List<String> voters = members.get();
    var asked = new ArrayList<CompletableFuture<Optional<Hearing>>>();
    var awaited = new ArrayList<CompletableFuture<?>>();
    for (String name : voters) {
      if (!name.equals(health.controllers().self())) {
        Long silent = silentAt.get(name);
        asked.add(
            hearingOf(name)
                .whenComplete(
                    (said, _) ->
                        silentAt.compute(
                            name, (_, _) -> said.isEmpty() ? health.nanoTime() : null)));
        if (silent == null || health.nanoTime() - silent > 2 * PATIENCE_NANOS) {
          awaited.add(asked.getLast());
        }
      }
    }
    var needed = 2 * (1 + awaited.size()) > voters.size() ? awaited : asked;
    var _ =
        CompletableFuture.allOf(needed.toArray(CompletableFuture[]::new))
            .thenApply(
                _ -> asked.stream().flatMap(it -> it.getNow(Optional.empty()).stream()).toList())
            .thenAccept(said -> answer.accept(heardBy(said, voters.size())));
  }

  private CompletableFuture<Optional<Hearing>> hearingOf(String name) {
    CompletableFuture<Optional<Hearing>> hearing =
        health
            .statusOf(name)
            .thenApply(said -> said.map(it -> new Hearing(it.ready(), it.hearsChassis())));
    loop.schedule(PATIENCE_NANOS, () -> hearing.complete(Optional.empty()));
    awaitNote(name, loop.nanoTime(), hearing);
    return hearing;
  }

  private void awaitNote(String name, long since, CompletableFuture<Optional<Hearing>> hearing) {
    notes
        .of(name, since)
        .ifPresent(note -> hearing.complete(Optional.of(Hearing.read(ArrayBuf.of(note)))));
    if (!hearing.isDone()) {
      loop.schedule(LOOK_NANOS, () -> awaitNote(name, since, hearing));
    }
  }

  private static Optional<Set<String>> heardBy(List<Hearing> others, int voters) {
    long sure = 1 + others.stream().filter(Hearing::ready).count();
    return voters == 0 || 2 * sure <= voters
        ? Optional.empty()
        : Optional.of(
            others.stream().flatMap(it -> it.chassis().stream()).collect(Collectors.toSet()));
  }
}
