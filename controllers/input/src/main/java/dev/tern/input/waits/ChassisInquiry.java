package dev.tern.input.waits;

import dev.tern.confirm.tier.AbsenceJudge;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.PeerStatus;
import dev.tern.node.Loop;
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
 * Reads from the other members' {@code /status} which chassis controllers they hear. A zone that is
 * cut off takes a member with it, so one that has just been silent is not waited for again.
 */
public final class ChassisInquiry implements AbsenceJudge.Inquiry {
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ClusterHealth health;
  private final Loop loop;
  private final Supplier<List<String>> members;

  /** When each member was last found silent, unless it has answered since. */
  private final Map<String, Long> silentAt = new ConcurrentHashMap<>();

  /**
   * For questions that are asked on the loop.
   *
   * @param members the names of the input controllers that vote
   */
  public ChassisInquiry(ClusterHealth health, Loop loop, Supplier<List<String>> members) {
    this.health = health;
    this.loop = loop;
    this.members = members;
  }

  @Override
  public void ask(Consumer<Optional<Set<String>>> answer) {
    List<String> voters = members.get();
    var asked = new ArrayList<CompletableFuture<Optional<PeerStatus>>>();
    var awaited = new ArrayList<CompletableFuture<?>>();
    for (String name : voters) {
      if (!name.equals(health.controllers().self())) {
        Long silent = silentAt.get(name);
        asked.add(statusOf(name));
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

  private CompletableFuture<Optional<PeerStatus>> statusOf(String name) {
    CompletableFuture<Optional<PeerStatus>> status = health.statusOf(name).copy();
    loop.schedule(PATIENCE_NANOS, () -> status.complete(Optional.empty()));
    return status.whenComplete(
        (said, _) -> silentAt.compute(name, (_, _) -> said.isEmpty() ? health.nanoTime() : null));
  }

  private static Optional<Set<String>> heardBy(List<PeerStatus> others, int voters) {
    long sure = 1 + others.stream().filter(PeerStatus::ready).count();
    return voters == 0 || 2 * sure <= voters
        ? Optional.empty()
        : Optional.of(
            others.stream().flatMap(it -> it.hearsChassis().stream()).collect(Collectors.toSet()));
  }
}
