package dev.tern.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Refusal;
import dev.tern.config.parse.OperationParser;
import dev.tern.input.http.ApiException;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import dev.tern.node.Tuning;
import dev.tern.node.sim.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * One seeded upgrade, from 0.7.0 or from a release that takes switches back, in a busy or a quiet
 * cluster. Its episodes are faults that must stop nothing, failures of the new tier that must stop
 * it, the loss of the old tier, and an operator's halts. It is judged by what the switches commit
 * and what the API answers.
 */
final class RolloutStory {
  private static final int SWITCHES = 12;
  private static final int ZONES = 3;
  private static final int SETTLE_SECONDS = 6;
  private static final long SECOND = 1_000_000_000L;

  /** A step that was under way when its cause ended may take this long to reach a switch. */
  private static final long UNDER_WAY_NANOS = 3 * SECOND;

  private static final long NEVER = Long.MAX_VALUE / 2;

  private final SimWorld world;
  private final Random random;
  private final TwoTiers cluster;
  private final boolean from070;
  private final boolean busy;

  /** It is away until the upgrade is over, or is null. */
  private final ModelSwitch late;

  private final List<String> nodes = new ArrayList<>();

  /** When a switch of each zone last got the new rules. */
  private final long[] movedAt = {-NEVER, -NEVER, -NEVER};

  private long mayHurryUntil = -NEVER;
  private long haltedAt = NEVER;
  private final Set<String> dueAtHalt = new HashSet<>();
  private boolean begun;
  private int changes;

  RolloutStory(long seed, Path folder) {
    world = new SimWorld(seed);
    random = world.random();
    from070 = random.nextBoolean();
    busy = random.nextBoolean();
    cluster =
        new TwoTiers(
            world,
            from070 ? FeatureLevel.SOUND : FeatureLevel.STEADY,
            from070 ? 7 : 8,
            new Tuning(
                Map.of("rollout_settle_seconds", (long) SETTLE_SECONDS, "chassis_drivers", 1L)),
            folder);
    save(
        """
        {"op": "put", "kind": "tenant", "name": "t"},
        {"op": "put", "kind": "network", "tenant": "t", "name": "n"},
        {"op": "put", "kind": "subnet", "tenant": "t", "name": "s", "network": "n",
         "cidr": "10.0.0.0/24"}""");
    for (int i = 0; i < SWITCHES; i++) {
      cluster.addSwitch(this::committed);
      save(
          SwitchChurn.put(i, i).replace("}", ", \"zone\": \"z%d\"},".formatted(i % ZONES))
              + port(i));
    }
    late = random.nextBoolean() ? cluster.switches.getLast() : null;
  }

  private String port(int index) {
    return """
    {"op": "put", "kind": "port", "tenant": "t", "name": "p%d", "subnet": "s",
     "switch": "hv-%1$d", "mac": "0a:00:00:00:%02x:%02x"}"""
        .formatted(index, ++changes >> 8, changes & 255);
  }

  private void save(String ops) {
    var change =
        new Change(OperationParser.operations(Json.MAPPER.readTree("[" + ops + "]")), null);
    assertThat(cluster.commit(new Command.Submit(Caller.OPERATOR, change)))
        .isInstanceOf(Result.Accepted.class);
  }

  void play() {
    world.run(ofSeconds(2));
    if (late != null) {
      late.host().pause();
    }
    world.run(ofSeconds(4));
    cluster.fresh.nodes().forEach(cluster::restart);
    nodes.addAll(cluster.hosts.keySet());
    for (int episode = 0; episode < 5; episode++) {
      run(0.5 + 5 * random.nextDouble());
      switch (random.nextInt(6)) {
        case 0, 1 -> harmlessFault();
        case 2 -> newTierFails();
        case 3 -> oldTierIsLost();
        default -> operatorHalts();
      }
      if (state().matches("halted|back") && random.nextBoolean()) {
        goOn();
      }
    }
    finish();
  }

  /** Passes the time, while an operator watches. */
  private void run(double seconds) {
    for (double left = seconds; left > 0; left -= 0.5) {
      if (busy && cluster.leader() != null && random.nextBoolean()) {
        save(port(random.nextInt(SWITCHES)));
      }
      boolean known = begun;
      long halt = haltedAt;
      var _ =
          anyMember()
              .call("GET", "/v1/rollout")
              .thenAccept(shown -> world.after(ofMillis(0), () -> check(shown, known, halt)));
      world.run(ofMillis((long) (1000 * Math.min(left, 0.5))));
    }
  }

  private void check(JsonNode shown, boolean begunBefore, long haltBefore) {
    String state = shown.path("state").asString();
    begun |= shown.path("wave").asInt() > 0;
    if (begunBefore && !cluster.filed.equals(cluster.fresh)) {
      assertThat(state).as("No order is forgotten").isNotEqualTo("none");
    }
    if (haltBefore != NEVER && haltBefore == haltedAt) {
      assertThat(state).as("No confirmed halt is lost").matches("halted|back");
    }
  }

  private void committed(ModelSwitch machine, ModelSwitch.Commit commit) {
    long now = world.nanoTime();
    int index = (int) machine.datapathId() - 1;
    if (machine.equals(late)
        || commit.to().rules() != TwoTiers.NEW_RULES
        || (commit.from() != null && commit.from().rules() == TwoTiers.NEW_RULES)) {
      return;
    }
    assertThat(now - haltedAt < UNDER_WAY_NANOS || dueAtHalt.contains("hv-" + index))
        .as("No switch moves after a confirmed halt")
        .isTrue();
    for (int zone = 0; zone < ZONES && now > mayHurryUntil; zone++) {
      assertThat(zone == index % ZONES || now - movedAt[zone] > SETTLE_SECONDS * SECOND / 2)
          .as("No wave is skipped")
          .isTrue();
    }
    movedAt[index % ZONES] = now;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private RolloutMember anyMember() {
    return cluster.members.get(any(TwoTiers.MEMBERS));
  }

  /** Gives nothing if the call is refused, or gets no answer. */
  private Optional<JsonNode> call(RolloutMember member, String method, String path) {
    CompletableFuture<JsonNode> answer = member.call(method, path);
    world.runUntil(answer::isDone, ofSeconds(8));
    if (answer.isCompletedExceptionally()) {
      assertThat(answer.exceptionNow())
          .isInstanceOfAny(ApiException.class, Refusal.class, RolloutMember.NoMajority.class);
      return Optional.empty();
    }
    return Optional.ofNullable(answer.getNow(null));
  }

  private JsonNode shown() {
    return call(anyMember(), "GET", "/v1/rollout").orElseThrow();
  }

  private String state() {
    return shown().path("state").asString();
  }

  private void mend() {
    cluster.mend(nodes);
    run(4);
  }

  private void cut(List<String> some, List<String> others) {
    int way = random.nextInt(3);
    for (String one : some) {
      for (String other : others) {
        if (way != 0) {
          world.cutOneWay(one, other);
        }
        if (way != 1) {
          world.cutOneWay(other, one);
        }
      }
    }
  }

  private void killOrPause(List<String> names) {
    boolean kill = random.nextBoolean();
    names.stream().map(cluster.hosts::get).forEach(kill ? it -> it.kill() : it -> it.pause());
  }

  /** Leaves each tier at work, and in touch with most members. */
  private void troubleOneMember(String member) {
    switch (random.nextInt(6)) {
      case 0 -> killOrPause(List.of(member));
      case 1 -> cluster.apart.add(member);
      case 2 -> cut(List.of(member), cluster.fresh.chassis());
      case 3 -> cut(List.of(member), nodes.stream().filter(it -> it.contains("chassis")).toList());
      default -> cut(List.of(member), cluster.old.chassis());
    }
  }

  private void restartSome() {
    switch (random.nextInt(3)) {
      case 0 -> {
        String member = any(TwoTiers.MEMBERS);
        wipe(member);
        cluster.restart(member);
      }
      case 1 -> TwoTiers.MEMBERS.forEach(cluster::restart);
      default -> nodes.forEach(cluster::restart);
    }
  }

  private void wipe(String member) {
    try {
      Files.deleteIfExists(cluster.orderFile(member));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void harmlessFault() {
    boolean stopped = state().matches("halted|back");
    if (random.nextInt(4) == 0) {
      restartSome();
    } else {
      troubleOneMember(random.nextBoolean() ? cluster.leader() : any(TwoTiers.MEMBERS));
      Stream.of(cluster.old, cluster.fresh)
          .flatMap(tier -> Stream.of(tier.logical(), tier.chassis()))
          .filter(_ -> random.nextInt(3) == 0)
          .forEach(layer -> killOrPause(List.of(any(layer))));
    }
    run(1 + 11 * random.nextDouble());
    mend();
    JsonNode after = shown();
    assertThat(after.path("state").asString().matches("halted|back"))
        .as("One fault in each layer neither stops nor resumes it: %s", after.path("reason"))
        .isEqualTo(stopped);
  }

  private void newTierFails() {
    TwoTiers.Tier fresh = cluster.fresh;
    switch (random.nextInt(4)) {
      case 0 -> // A tier that can only listen would go on installing.
          TwoTiers.MEMBERS.forEach(
              from -> fresh.logical().forEach(to -> world.cutOneWay(from, to)));
      case 1 -> fresh.chassis().forEach(it -> world.cut(it, SimulatedCluster.SWITCH_HOST));
      case 2 -> killOrPause(fresh.logical());
      default -> killOrPause(fresh.chassis());
    }
    run(3);
    JsonNode before = shown();
    run(SETTLE_SECONDS + 10);
    JsonNode after = shown();
    int wave = before.path("wave").asInt();
    if (before.path("state").asString().equals("forward") && wave > 0) {
      assertThat(after.path("wave").asInt()).as("No unsound wave passes").isLessThanOrEqualTo(wave);
      assertThat(after.path("state").asString())
          .as("A failed tier is stopped")
          .matches("halted|back");
    }
    mend();
  }

  /** An operator may then take it for replaced. */
  private void oldTierIsLost() {
    boolean stopped = state().matches("halted|back");
    mayHurryUntil = stopped ? mayHurryUntil : NEVER;
    boolean halted = state().equals("halted") && shown().path("wave").asInt() > 0;
    killOrPause(cluster.old.chassis());
    if (halted && cluster.hosts.get(cluster.old.chassis().getFirst()).paused()) {
      admissionSeesTheOldTier();
    }
    run(3);
    if (stopped) {
      cluster.filed = cluster.fresh;
      TwoTiers.MEMBERS.forEach(cluster::restart);
    }
    run(9);
    assertThat(state())
        .as("Only a stopped rollout waits for a lost tier")
        .matches(stopped ? "halted|back" : "done|none");
    if (stopped) {
      cluster.filed = cluster.old;
      TwoTiers.MEMBERS.forEach(cluster::restart);
    }
    mend();
    mayHurryUntil = Math.min(mayHurryUntil, world.nanoTime());
  }

  private void admissionSeesTheOldTier() {
    save(port(0));
    world.run(ofMillis(500));
    long group = cluster.log.group();
    anyMember()
        .input
        .installs
        .progress(
            (_, reporters) ->
                assertThat(reporters)
                    .as("The new tier hides no backlog of the old one")
                    .allMatch(it -> it.written() < group));
  }

  /** A member files an operator's step, and dies before the others hear of it. */
  private void dieWithAStep() {
    RolloutMember member = anyMember();
    boolean halted = state().equals("halted");
    byte[] before = filedBy(member.name);
    haltedAt = NEVER;
    var _ = member.call("POST", halted ? "/v1/rollout/next" : "/v1/rollout/back");
    world.runUntil(() -> !Arrays.equals(before, filedBy(member.name)), ofSeconds(1));
    member.host.kill();
    mayHurryUntil = world.nanoTime() + 2 * UNDER_WAY_NANOS;
    run(2);
  }

  private byte[] filedBy(String member) {
    try {
      Path file = cluster.orderFile(member);
      return Files.exists(file) ? Files.readAllBytes(file) : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void operatorHalts() {
    if (from070 && random.nextInt(3) == 0) {
      dieWithAStep();
    }
    RolloutMember asked =
        cluster.members.get(any(TwoTiers.MEMBERS.stream().filter(cluster::inTouch).toList()));
    if (cluster.peersOf(asked.name).size() == 2 && random.nextBoolean()) {
      troubleOneMember(random.nextBoolean() ? asked.name : cluster.leader());
      run(2 * random.nextDouble());
    }
    call(asked, "POST", "/v1/rollout/back")
        .ifPresent(
            answer -> {
              haltedAt = Math.min(haltedAt, world.nanoTime());
              if (from070) {
                answer.path("in_wave").forEach(name -> dueAtHalt.add(name.asString()));
              }
            });
    if (random.nextBoolean()) {
      cluster.mend(nodes);
      restartSome();
    }
    run(3 * SETTLE_SECONDS);
    mend();
  }

  private void goOn() {
    haltedAt = NEVER;
    dueAtHalt.clear();
    mayHurryUntil = world.nanoTime() + UNDER_WAY_NANOS;
    assertThat(call(anyMember(), "POST", "/v1/rollout/next")).as("An operator goes on").isPresent();
  }

  /** The last steps of an upgrade, as the manual has them. */
  private void finish() {
    if (state().matches("halted|back")) {
      goOn();
    }
    for (int second = 0; second < 60 && state().equals("forward"); second++) {
      run(1);
    }
    assertThat(state()).as("It ends once the faults have").matches("done|none");
    killOrPause(cluster.old.nodes());
    cluster.filed = cluster.fresh;
    for (String member : TwoTiers.MEMBERS) {
      cluster.restart(member);
      run(2);
    }
    assertThat(cluster.members.get(cluster.leader()).rollouts.unfinished())
        .as("The level may rise")
        .isFalse();
    cluster.commit(new Command.RaiseLevel(FeatureLevel.TOP));
    run(2);
    TwoTiers.MEMBERS.forEach(this::wipe);
    TwoTiers.MEMBERS.forEach(cluster::restart);
    run(3);
    if (late != null) {
      late.host().resume();
    }
    save(port(SWITCHES - 1));
    world.run(ofSeconds(10));
    assertThat(cluster.switches)
        .as("Each switch ends with a controller that serves it")
        .allMatch(
            it -> it.version().rules() == TwoTiers.NEW_RULES && cluster.promises.delivered(it));
  }
}
