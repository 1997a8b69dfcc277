package dev.tern.chassis;

import dev.tern.chassis.ChassisController.ShardStatus;
import dev.tern.chassis.session.Driver;
import dev.tern.chassis.session.Stage;
import dev.tern.chassis.table.Delta;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.RuleEdit;
import dev.tern.chassis.table.RuleStore;
import dev.tern.confirm.Adoption;
import dev.tern.confirm.InputLinks;
import dev.tern.confirm.LaggingSwitch;
import dev.tern.confirm.Progress;
import dev.tern.confirm.SwitchRules;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Member.Service;
import dev.tern.node.Replica;
import dev.tern.openflow.EncodedRule;
import dev.tern.stream.BulkConsumer;
import dev.tern.stream.Position;
import dev.tern.stream.StreamReceiver;
import io.prometheus.metrics.core.metrics.Gauge;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One copy of one chassis shard: its compute loop, and the links that feed and follow it. */
final class ChassisReplica implements BulkConsumer, InputLinks.Reporter {
  private static final Logger LOG = LoggerFactory.getLogger(ChassisReplica.class);
  private static final Gauge SWITCHES =
      Gauge.builder()
          .name("tern_chassis_switches")
          .help("A shard's switches, as this replica sees them")
          .labelNames("shard", "state")
          .register();

  /** A replica that serves no switch only repeats its twin, so it reports this seldom. */
  private static final int TICKS_PER_STATUS = 5;

  /** The records of held parts that are applied between two looks at the sockets. */
  private static final int SLICE_RECORDS = 500;

  private final Loop loop;
  private final Loop background;
  private final Replica replica;
  private final Int2ObjectMap<LaggingSwitch> lagging = new Int2ObjectLinkedOpenHashMap<>();
  private final Twin twin;
  private final InputLinks inputs;
  private final Reports reports;
  private final Fleet.Context context;
  private final StreamReceiver receiver;
  private RuleStore store;
  private @Nullable Fleet fleet;
  private boolean sliceQueued;
  private long ticks;
  private volatile ShardStatus status;

  /**
   * Makes a replica that does nothing until it is started.
   *
   * @param background for slow work that no change waits for
   */
  ChassisReplica(
      Loop loop,
      List<Driver.Loops> driverLoops,
      Loop background,
      ClusterFile cluster,
      Replica replica,
      int rulesVersion) {
    this.loop = loop;
    this.background = background;
    this.replica = replica;
    Pace pace = Pace.of(cluster.tuning(), replica.shard().count());
    twin = new Twin(replica.shard(), pace, lagging, this::twinLost);
    inputs = new InputLinks(loop, replica.member().name(), replica.shard(), this);
    reports = new Reports(loop, inputs, pace.reportNanos());
    int places = Math.ceilDiv(pace.bundles(), driverLoops.size());
    var drivers =
        driverLoops.stream()
            .map(each -> new Driver(each, loop, places, pace.gatherNanos(), this::idle))
            .toList();
    context =
        new Fleet.Context(
            loop,
            replica,
            rulesVersion,
            pace,
            drivers,
            twin,
            inputs,
            lagging,
            this::laggingChanged);
    store = new RuleStore(replica.shard());
    status = ShardStatus.cold(replica);
    List<List<Endpoint>> senders =
        IntStream.range(0, cluster.logical().size())
            .mapToObj(shard -> cluster.replicas(cluster.logical(), shard))
            .map(replicas -> replicas.stream().map(Replica::endpoint).toList())
            .toList();
    receiver = new StreamReceiver(loop, replica.shard(), senders, this, cluster.tuning());
  }

  void start(ClusterFile cluster) {
    Endpoint first =
        cluster.replicas(cluster.chassis(), replica.shard().index()).getFirst().endpoint();
    loop.execute(
        () -> {
          if (replica.first()) {
            Links.serve(loop, first, twin::newHandler);
          } else {
            Links.dial(loop, first, twin::newHandler);
          }
          inputs.start(
              cluster.inputs().stream()
                  .map(input -> cluster.endpoint(input, Service.CONFIRMATIONS))
                  .toList());
          loop.every(Pace.TICK_NANOS, this::tick);
        });
    receiver.start();
  }

  /** A logical shard to neither of whose replicas there is a link. Any thread may call this. */
  OptionalInt unheardStream() {
    List<Integer> links = receiver.status().sendersConnected();
    return IntStream.range(0, links.size()).filter(stream -> links.get(stream) == 0).findFirst();
  }

  /** Any thread may call this. */
  ShardStatus status() {
    return status;
  }

  @Override
  public int consumedVersion() {
    return context.rulesVersion();
  }

  @Override
  public void reset() {
    if (fleet != null) {
      fleet.close();
    }
    fleet = null;
    store = new RuleStore(replica.shard());
    reports.sendSoon();
  }

  @Override
  public void load(List<byte[]> records) {
    store.load(records);
  }

  @Override
  public void loaded(Position position) {
    fleet = new Fleet(context, store, position);
    twin.judge(position.cluster(), position.group(), position.group());
    LOG.info("shard {} is loaded at group {}", replica.shard(), position.group());
  }

  @Override
  public void group(Position position, List<byte[]> records) {
    Fleet loaded = Objects.requireNonNull(fleet);
    loaded.apply(position, records);
    if (!records.isEmpty()) {
      Stage.COMPUTE.observe(loop.nanoTime() - loaded.now());
    }
  }

  @Override
  public boolean bulk(Position position, List<byte[]> records) {
    queueSlice();
    return store.deliver(position, records);
  }

  @Override
  public boolean takesBulk() {
    return store.waiting().takesBulk();
  }

  @Override
  public boolean takesGroups() {
    return store.waiting().takesGroups();
  }

  /** As a timer, since the loop would run a plain task before it looked at its sockets again. */
  private void queueSlice() {
    if (!sliceQueued) {
      sliceQueued = true;
      loop.schedule(1, this::slice);
    }
  }

  private void slice() {
    sliceQueued = false;
    if (fleet != null) {
      fleet.work(SLICE_RECORDS);
      idle();
      receiver.queueDrain();
      if (store.waiting().hasWork()) {
        queueSlice();
      }
    }
  }

  @Override
  public void idle() {
    if (fleet != null) {
      fleet.decide();
      if (fleet.takeProgressed() && !twin.servesAll()) {
        reports.sendSoon();
      }
    }
  }

  private void tick() {
    if (fleet != null) {
      fleet.tick();
    } else {
      twin.report(Progress.COLD, 0);
    }
    boolean seldom = ++ticks % TICKS_PER_STATUS == 0;
    if (fleet != null && (seldom || !twin.servesAll())) {
      reports.sendSoon();
    }
    if (seldom) {
      publishStatus(fleet == null ? ShardStatus.cold(replica) : fleet.status());
    }
  }

  private void publishStatus(ShardStatus next) {
    if (next.loaded() && next.twinFit() != status.twinFit()) {
      LOG.info("the twin of shard {} is {}", replica.shard(), next.twinFit() ? "fit" : "not fit");
    }
    status = next;
    String shard = Integer.toString(next.shard());
    SWITCHES.labelValues(shard, "registered").set(next.switches());
    SWITCHES.labelValues(shard, "connected").set(next.connected());
    SWITCHES.labelValues(shard, "served").set(next.served());
    SWITCHES.labelValues(shard, "lagging").set(next.lagging());
  }

  private void twinLost() {
    if (fleet != null) {
      fleet.twinLost();
    }
  }

  private void laggingChanged(int switchKey) {
    reports.laggingChanged(switchKey);
    twin.laggingChanged(switchKey);
  }

  @Override
  public int rulesVersion() {
    return context.rulesVersion();
  }

  @Override
  public Progress progress() {
    return fleet == null ? Progress.COLD : fleet.progress();
  }

  @Override
  public Int2ObjectMap<LaggingSwitch> lagging() {
    return lagging;
  }

  @Override
  public void consider(Adoption question) {
    if (fleet != null) {
      fleet.consider(question);
    }
  }

  @Override
  public void rules(int switchKey, Consumer<Optional<SwitchRules>> answer) {
    DesiredTable table = fleet == null ? null : fleet.table(switchKey);
    if (fleet == null || table == null) {
      answer.accept(Optional.empty());
      return;
    }
    long group = Math.min(fleet.head(), table.frontier());
    List<RuleEdit> fill = table.fill();
    background.execute(
        () -> {
          List<String> rules =
              Delta.of(fill, switchKey).adds().stream()
                  .sorted(
                      Comparator.comparingInt(EncodedRule::table)
                          .thenComparingInt(rule -> -rule.priority()))
                  .map(EncodedRule::toString)
                  .toList();
          loop.execute(() -> answer.accept(Optional.of(new SwitchRules(group, rules))));
        });
  }
}
