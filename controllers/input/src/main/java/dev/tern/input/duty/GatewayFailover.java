package dev.tern.input.duty;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import dev.tern.confirm.Installs;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.input.clock.Attempts;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.SwitchFitness;
import dev.tern.input.replica.Configuration;
import dev.tern.input.replica.OwnChanges;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes in each external network which of its switches are down, by an ordinary change, and so
 * moves their tenants to the others. Every member watches, and the one on duty writes.
 */
public final class GatewayFailover {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final Logger LOG = LoggerFactory.getLogger(GatewayFailover.class);

  private final Configuration configuration;
  private final Installs installs;
  private final ClusterHealth cluster;
  private final OwnChanges changes;
  private final Map<String, GatewayHealth> healthByUplink = new HashMap<>();
  private final Attempts attempts = new Attempts("the review of gateways");

  public GatewayFailover(Configuration configuration, Installs installs, ClusterHealth cluster) {
    this.configuration = configuration;
    this.installs = installs;
    this.cluster = cluster;
    this.changes = new OwnChanges(configuration::submit, cluster::nanoTime);
  }

  public void addTo(Duties duties) {
    duties.every(PERIOD_NANOS, this::review);
  }

  /** One review runs at a time, and only it touches the health. */
  private void review() {
    if (attempts.idle()) {
      attempts.add(configuration.peek(ConfigMachine::externalNetworks).thenCompose(this::review));
    }
  }

  private CompletableFuture<Void> review(List<ExternalNetwork> networks) {
    healthByUplink
        .keySet()
        .retainAll(networks.stream().map(GatewayFailover::uplinkOf).collect(Collectors.toSet()));
    if (networks.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    var status = new CompletableFuture<InstallStatus>();
    installs.status(status::complete);
    return status.thenCompose(
        now ->
            CompletableFuture.allOf(
                networks.stream()
                    .map(each -> record(each, now))
                    .toArray(CompletableFuture[]::new)));
  }

  private CompletableFuture<?> record(ExternalNetwork network, InstallStatus now) {
    GatewayHealth health =
        healthByUplink.computeIfAbsent(
            uplinkOf(network), _ -> new GatewayHealth(network.label(), network.vlan()));
    health.review(
        Set.copyOf(network.switches()),
        key -> SwitchFitness.of(key, now),
        key -> SwitchFitness.seenOn(key, now));
    List<Integer> down = health.down(network.switches(), network.downSwitches());
    String task = "the failover of external network " + network.name();
    if (Set.copyOf(down).equals(Set.copyOf(network.downSwitches())) || changes.resting(task)) {
      return CompletableFuture.completedFuture(true);
    }
    return cluster.ifOnDuty(
        installs.absences.heardHere(),
        () ->
            configuration
                .peek(machine -> patch(machine, network, down))
                .thenCompose(command -> changes.submit(task, command)));
  }

  /** Networks that share an uplink may list different switches, so each is judged alone. */
  private static String uplinkOf(ExternalNetwork network) {
    return network.name() + " " + network.label() + " " + network.vlan();
  }

  private static Command patch(ConfigMachine machine, ExternalNetwork network, List<Integer> down) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("if_revision", network.revision());
    var names = body.putArray("down_switches");
    down.stream()
        .flatMap(key -> Stream.ofNullable(machine.find(Kind.SWITCH, key)))
        .map(Resource::name)
        .forEach(names::add);
    LOG.warn(
        "listing {} as the gateways of external network {} that are down", names, network.name());
    Operation op =
        OperationParser.single(
            Operation.Verb.PATCH, Kind.EXTERNAL_NETWORK, null, network.name(), body);
    return new Command.Resubmit(
        Command.Resubmit.AT_ONCE,
        new Command.Submit(Caller.OPERATOR, new Change(List.of(op), null)));
  }
}
