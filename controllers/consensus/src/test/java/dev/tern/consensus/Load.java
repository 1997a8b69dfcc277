package dev.tern.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Proposes at every running member without pause, and checks each outcome at the end. */
final class Load {
  private final Members members;
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final Map<String, Outcome<Integer>> outcomes = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> done;

  Load(Members members) {
    this.members = members;
    done = CompletableFuture.runAsync(this::run, Thread.ofPlatform()::start);
  }

  private void run() {
    for (int round = 0; !stopped.get(); round++) {
      List<CompletableFuture<?>> sent = new ArrayList<>();
      for (var member : members.running.entrySet()) {
        String command = member.getKey() + round;
        var outcome = new CompletableFuture<Outcome<Integer>>();
        member.getValue().log().propose(command.getBytes(UTF_8), false, outcome::complete);
        sent.add(outcome.thenAccept(result -> outcomes.put(command, result)));
      }
      sent.forEach(CompletableFuture::join);
    }
  }

  private long applied() {
    return outcomes.values().stream().filter(Outcome.Applied.class::isInstance).count();
  }

  void awaitProgress() {
    long target = applied() + 100;
    members.await("progress", () -> applied() >= target);
  }

  void finishAndCheck() {
    awaitProgress();
    stopped.set(true);
    done.join();
    List<String> log = members.read(members.leader());
    assertThat(log).doesNotHaveDuplicates();
    Set<String> inLog = Set.copyOf(log);
    outcomes.forEach(
        (command, outcome) -> {
          switch (outcome) {
            case Outcome.Applied<Integer>(var at) -> assertThat(log.get(at)).isEqualTo(command);
            case Outcome.Refused<Integer> _ -> assertThat(inLog.contains(command)).isFalse();
            case Outcome.Unknown<Integer> _ -> {}
          }
        });
    members.running.keySet().forEach(name -> assertThat(members.read(name)).isEqualTo(log));
  }
}
