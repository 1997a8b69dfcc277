package dev.tern.input.balance;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Group;
import dev.tern.config.field.Fields;
import dev.tern.config.schema.LoadBalancerSchema;
import dev.tern.config.schema.Operation;
import dev.tern.config.store.Store;
import dev.tern.confirm.Installs;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.input.balance.MemberHealth.Finding;
import dev.tern.input.clock.Attempts;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.SwitchFitness;
import dev.tern.input.replica.Configuration;
import dev.tern.input.replica.OwnChanges;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Resource;
import dev.tern.node.Loop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes in each balancer which of its members are down, by an ordinary change. Every input
 * controller watches, on a loop of its own, and the one on duty writes.
 */
public final class DownMembers implements Consumer<Group> {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Between two changes. A burst would be one large bundle, behind which others wait. */
  private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private record Patch(Finding finding, Operation op, int switches) {}

  private final ConfigMachine machine;
  private final Installs installs;
  private final Loop loop;
  private final MemberHealth health = new MemberHealth();
  private final Attempts attempts = new Attempts("the review of load balancers' members");

  public DownMembers(ConfigMachine machine, Installs installs, Loop loop) {
    this.machine = machine;
    this.installs = installs;
    this.loop = loop;
  }

  /** For the apply thread, after each group. */
  @Override
  public void accept(Group group) {
    for (ConfigRecord record : group.records()) {
      if (record.kind() == Kind.LOAD_BALANCER) {
        loop.execute(() -> health.apply(record));
      }
    }
  }

  /** For the apply thread, once the state has been replaced. */
  public void reload() {
    List<Resource> all = machine.store().everywhere(Kind.LOAD_BALANCER);
    loop.execute(() -> health.replace(all));
  }

  public void start(Configuration configuration, ClusterHealth cluster) {
    var changes = new OwnChanges(configuration::submit, cluster::nanoTime);
    Supplier<CompletableFuture<?>> saving = () -> save(configuration, changes);
    new Duties(loop)
        .every(
            PERIOD_NANOS,
            () -> {
              if (attempts.idle() && !health.isIdle()) {
                attempts.add(
                    review()
                        .thenCompose(
                            due ->
                                due
                                    ? cluster
                                        .ifOnDuty(installs.absences.heardHere(), saving)
                                        .thenApply(_ -> true)
                                    : CompletableFuture.completedFuture(false)));
              }
            });
  }

  private CompletableFuture<Boolean> review() {
    var status = new CompletableFuture<InstallStatus>();
    var results = new CompletableFuture<Int2ObjectMap<IntSet>>();
    installs.status(status::complete);
    IntCollection switches = health.checkers();
    installs.checksOn(switches, results::complete);
    return status.thenCombineAsync(
        results,
        (now, found) -> {
          // A switch with a port that is up is real, though no replica reports on it just now.
          switches
              .intStream()
              .filter(key -> !found.containsKey(key) && !machine.upPorts().seatsOn(key).isEmpty())
              .forEach(key -> found.put(key, IntSet.of()));
          return health.review(key -> SwitchFitness.of(key, now), found);
        },
        loop);
  }

  private CompletableFuture<Void> save(Configuration configuration, OwnChanges changes) {
    return CompletableFuture.supplyAsync(health::take, loop)
        .thenCompose(
            findings -> configuration.peek(_ -> findings.stream().flatMap(this::patch).toList()))
        .thenComposeAsync(
            patches ->
                CompletableFuture.allOf(
                    IntStream.range(0, patches.size())
                        .mapToObj(
                            i ->
                                after(i * GAP_NANOS)
                                    .thenCompose(_ -> submit(patches.get(i), changes)))
                        .toArray(CompletableFuture[]::new)),
            loop);
  }

  private CompletableFuture<Boolean> after(long nanos) {
    var due = new CompletableFuture<Boolean>();
    loop.schedule(nanos, () -> due.complete(true));
    return due;
  }

  /** None if the balancer has changed since it was judged. */
  private Stream<Patch> patch(Finding finding) {
    Store store = machine.store();
    LoadBalancer balancer = finding.balancer();
    if (!balancer.equals(store.find(Kind.LOAD_BALANCER, balancer.key()))) {
      return Stream.empty();
    }
    List<String> down = finding.down().stream().map(key -> store.name(Kind.PORT, key)).toList();
    var op =
        new Operation(
            Operation.Verb.PATCH,
            store.nameOf(balancer),
            balancer.revision(),
            0,
            false,
            Fields.EMPTY.with(LoadBalancerSchema.FOUND_DOWN, down));
    return Stream.of(
        new Patch(finding, op, store.holdings(balancer.tenant()).estimate().switches()));
  }

  private CompletableFuture<Void> submit(Patch patch, OwnChanges changes) {
    String task = "listing the members of " + patch.op.target() + " that are down";
    if (changes.resting(task)) {
      return CompletableFuture.completedFuture(null);
    }
    health.charge(patch.finding, patch.switches);
    return changes.submit(
        task,
        new Command.Resubmit(
            Command.Resubmit.AT_ONCE,
            new Command.Submit(Caller.OPERATOR, new Change(List.of(patch.op), null))));
  }
}
