package dev.tern.input.duty;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.command.Command;
import dev.tern.input.clock.Attempts;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.Monitor;
import dev.tern.input.health.PeerStatus;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Member;
import dev.tern.node.map.Attendance;
import dev.tern.node.map.ShardMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the {@link FeatureLevel} of an upgraded cluster, by a command in the log. An older input
 * controller would stop at that command, and an older lower layer would compile the new records its
 * own way. So the leader waits until every other member, and every logical and chassis controller
 * in the map, says in {@code /status} that it knows the level. It does not wait for a lost node of
 * a tier that does, since an older release could not work in that tier. One thread calls {@link
 * #advance}.
 */
public final class LevelRollout {
  private static final Logger LOG = LoggerFactory.getLogger(LevelRollout.class);

  private final ClusterHealth health;
  private final BooleanSupplier wavesLeft;
  private final Function<Command, CompletableFuture<?>> submit;
  private final Attempts attempts = new Attempts("the rise of the feature level");
  private final Map<String, Long> silentSince = new ConcurrentHashMap<>();
  private volatile List<String> awaited = List.of();

  /**
   * @param wavesLeft whether new rules are still on their way, and so may have to go back
   */
  public LevelRollout(
      ClusterHealth health,
      BooleanSupplier wavesLeft,
      Function<Command, CompletableFuture<?>> submit) {
    this.wavesLeft = wavesLeft;
    this.health = health;
    this.submit = submit;
  }

  public void addTo(Duties duties, Monitor monitor) {
    duties.every(
        TimeUnit.MILLISECONDS.toNanos(250), () -> advance(monitor.own(), monitor.members()));
  }

  /** Makes an attempt, if one is needed and none is under way. */
  public void advance(Monitor.Own own, List<String> members) {
    if (own.featureLevel() < FeatureLevel.TOP
        && own.ready()
        && !wavesLeft.getAsBoolean()
        && !members.isEmpty()
        && own.state().equals("leader")
        && attempts.idle()) {
      List<String> others =
          Stream.concat(members.stream(), health.controllers().lower().stream().map(Member::name))
              .filter(name -> !name.equals(own.leader()))
              .toList();
      Map<String, PeerStatus> answers = new ConcurrentHashMap<>();
      attempts.add(
          CompletableFuture.allOf(
                  others.stream()
                      .map(
                          name ->
                              health
                                  .statusOf(name)
                                  .thenAccept(said -> said.ifPresent(it -> answers.put(name, it))))
                      .toArray(CompletableFuture[]::new))
              .thenCompose(_ -> raiseUnless(unable(others, answers))));
    }
  }

  private List<String> unable(List<String> asked, Map<String, PeerStatus> answers) {
    long now = health.nanoTime();
    asked.forEach(name -> silentSince.putIfAbsent(name, now));
    silentSince.keySet().removeAll(answers.keySet());
    Predicate<String> knowsTop =
        name ->
            answers.containsKey(name) && answers.get(name).topFeatureLevel() >= FeatureLevel.TOP;
    ShardMap map = health.controllers().map();
    boolean tierIsNew = map.inEachLayer(knowsTop);
    Predicate<String> lost =
        name ->
            tierIsNew
                && map.node(name).isPresent()
                && now - silentSince.getOrDefault(name, now) >= Attendance.LOST_NANOS;
    return asked.stream().filter(knowsTop.or(lost).negate()).toList();
  }

  private CompletableFuture<?> raiseUnless(List<String> unable) {
    if (unable.isEmpty()) {
      LOG.info("raising the feature level to {}", FeatureLevel.TOP);
      return submit.apply(new Command.RaiseLevel(FeatureLevel.TOP));
    }
    if (!unable.equals(awaited)) {
      LOG.info(
          "feature level {} waits for {}: not heard, or not upgraded", FeatureLevel.TOP, unable);
      awaited = unable;
    }
    return completedFuture(false);
  }
}
