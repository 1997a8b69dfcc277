package dev.tern.input;

import dev.tern.config.Caller;
import dev.tern.config.Change;
import dev.tern.config.Command;
import dev.tern.config.ConfigMachine;
import dev.tern.config.Operation;
import dev.tern.config.OperationParser;
import dev.tern.confirm.InstallStatus;
import dev.tern.confirm.Installs;
import dev.tern.confirm.LaggingSwitch;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Json;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes in each external network which of its switches are down, and so moves their tenants to the
 * others. The leader does so by an ordinary change. A switch is down once no chassis controller has
 * reached it for a second. It must then be sound for ten, so that one which comes and goes stays
 * out.
 */
final class GatewayFailover {
  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final Logger LOG = LoggerFactory.getLogger(GatewayFailover.class);
  private static final int REVIEWS_UNTIL_DOWN = 5;
  private static final int REVIEWS_UNTIL_BACK = 50;

  private final Configuration configuration;
  private final Installs installs;
  private final BooleanSupplier leading;

  /** By switch, for how many reviews it has been sound; or lost, if negative. */
  private Int2IntMap streaks = new Int2IntOpenHashMap();

  private CompletableFuture<?> underWay = CompletableFuture.completedFuture(true);

  GatewayFailover(Configuration configuration, Installs installs, BooleanSupplier leading) {
    this.configuration = configuration;
    this.installs = installs;
    this.leading = leading;
  }

  /** One review runs at a time, and only it touches the streaks. */
  void review() {
    if (!underWay.isDone()) {
      return;
    }
    if (!leading.getAsBoolean()) {
      streaks.clear();
      return;
    }
    underWay = configuration.peek(ConfigMachine::externalNetworks).thenCompose(this::review);
  }

  private CompletableFuture<Void> review(List<ExternalNetwork> networks) {
    if (networks.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    var status = new CompletableFuture<InstallStatus>();
    installs.status(status::complete);
    return status.thenCompose(
        now -> {
          count(networks, now);
          return CompletableFuture.allOf(
              networks.stream().map(this::record).toArray(CompletableFuture[]::new));
        });
  }

  private void count(List<ExternalNetwork> networks, InstallStatus status) {
    Int2IntMap next = new Int2IntOpenHashMap();
    for (ExternalNetwork network : networks) {
      for (int key : network.switches()) {
        LaggingSwitch entry = status.laggingByKey().get(key);
        boolean lost = entry != null && entry.condition() == LaggingSwitch.Condition.DOUBTFUL;
        int streak = streaks.get(key);
        next.put(
            key, !status.knows(key) ? 0 : lost ? Math.min(streak, 0) - 1 : Math.max(streak, 0) + 1);
      }
    }
    streaks = next;
  }

  /**
   * If all seem down, the fault is more likely the controllers', and moving tenants helps nobody.
   */
  private CompletableFuture<?> record(ExternalNetwork network) {
    List<Integer> down =
        network.switches().stream()
            .filter(
                key ->
                    network.downSwitches().contains(key)
                        ? streaks.get((int) key) < REVIEWS_UNTIL_BACK
                        : streaks.get((int) key) <= -REVIEWS_UNTIL_DOWN)
            .toList();
    boolean anyLeft =
        network.switches().stream()
            .anyMatch(key -> !down.contains(key) && streaks.get((int) key) > 0);
    if (Set.copyOf(down).equals(Set.copyOf(network.downSwitches())) || !anyLeft) {
      return CompletableFuture.completedFuture(true);
    }
    return configuration
        .peek(machine -> patch(machine, network, down))
        .thenCompose(configuration::submit);
  }

  private static Command patch(ConfigMachine machine, ExternalNetwork network, List<Integer> down) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("if_revision", network.revision());
    var names = body.putArray("down_switches");
    down.stream()
        .flatMap(key -> Stream.ofNullable(machine.find(Kind.SWITCH, key)))
        .map(Resource::name)
        .forEach(names::add);
    LOG.warn("the gateways of external network {} that are down are now {}", network.name(), names);
    Operation op =
        OperationParser.single(
            Operation.Verb.PATCH, Kind.EXTERNAL_NETWORK, null, network.name(), body);
    return new Command.Resubmit(
        Command.Resubmit.AT_ONCE,
        new Command.Submit(Caller.OPERATOR, new Change(List.of(op), null)));
  }
}
