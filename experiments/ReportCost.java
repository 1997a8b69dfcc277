import dev.tern.confirm.*;
import dev.tern.node.*;
import it.unimi.dsi.fastutil.ints.*;
import java.lang.management.ManagementFactory;

/// The CPU that one input controller's `installs` loop spends on reports and waits.
///
///     java -cp 'target/tern/lib/*' experiments/ReportCost.java PORT NODES LAGGING STUCK_WAITS [RATE]
///
/// There are 100,000 switches and 75,000 tenants, and by default 4,000 changes a second, which all
/// wait. One tenant in 40 has 800 switches, and the others 20. A change is in flight for 5 ms, or for
/// 200 ms if any switch lags. Both replicas list each lagging switch anew once a second. The stuck
/// waits are for changes that lagging switches lack, and run out after 10 s.
static final int SWITCHES = 100_000;
static final int TENANTS = 75_000;
static final long MS = 1_000_000;

static volatile long head = 1000;

record Step(long group, int tenant, long doneAt) {}

static final class Fake implements InputLinks.Reporter {
  final Int2ObjectMap<LaggingSwitch> lagging = new Int2ObjectOpenHashMap<>();
  final Deque<Step> steps = new ArrayDeque<>();
  boolean standby;
  InputLinks links;

  public Progress progress() {
    long now = System.nanoTime();
    while (!steps.isEmpty() && steps.getFirst().doneAt < now) {
      steps.removeFirst();
    }
    var inFlight = new Int2LongOpenHashMap();
    steps.forEach(step -> inFlight.putIfAbsent(step.tenant, step.group));
    return new Progress(1, head, head, inFlight, 0);
  }

  /// It lacks changes of three tenants that make no others.
  void lag(int key, long from) {
    var lacks = IntStream.range(0, 3).mapToObj(i -> new Lack(TENANTS + 1 + key + i, from, Lack.OPEN));
    var sound = LaggingSwitch.Condition.SOUND;
    lagging.put(
        key,
        new LaggingSwitch(
            key, "hv-" + key, "it is slow", lacks.toList(), 0, false, !standby, List.of(), sound));
    links.changed(key);
  }

  public boolean standby() {
    return standby;
  }

  public int rulesVersion() {
    return 3;
  }

  public Int2ObjectMap<LaggingSwitch> lagging() {
    return lagging;
  }

  public void rules(int key, Consumer<Optional<SwitchRules>> answer) {}

  public void consider(Adoption question) {}
}

Installs installs;
Fake[][] replicas;
final Queue<Long> delays = new ConcurrentLinkedQueue<>();

void main(String[] args) throws Exception {
  var input = new Endpoint("127.0.0.1", Integer.parseInt(args[0]), false);
  int nodes = Integer.parseInt(args[1]);
  int lagging = Integer.parseInt(args[2]);
  int rate = args.length > 4 ? Integer.parseInt(args[4]) : 4000;
  Function<String, List<Member>> one = name -> List.of(new Member(name, "127.0.0.1", 1));
  var file =
      new ClusterFile(
          1, "", null, true, one.apply("i"), one.apply("l"), one.apply("c"), Tuning.DEFAULTS);
  var host = new NettyHost(file, "i");
  Loop loop = host.newLoop("installs");
  installs = new Installs(loop, input, () -> new AppliedLog(1, head, List.of()), _ -> {});
  loop.execute(
      () -> {
        loop.every(50 * MS, () -> installs.progress((_, _) -> {}));
        loop.every(250 * MS, () -> installs.lackingAnything(_ -> {}));
        loop.every(250 * MS, () -> installs.settled(_ -> {}));
        loop.every(1000 * MS, () -> installs.status(_ -> {}));
      });
  Loop chassis = host.newLoop("chassis");
  chassis.execute(
      () -> {
        startNodes(chassis, input, nodes);
        load(chassis, lagging, rate);
      });
  Thread.sleep(1500);
  for (int i = 0; i < Integer.parseInt(args[3]); i++) {
    stuck(new AwaitedChange(1000, TENANTS + 1 + i % lagging), i * 7919L % 10_000 * MS);
  }
  Thread.sleep(3500);
  delays.clear();
  long cpu = cpuOf(loop);
  long began = System.nanoTime();
  Thread.sleep(4000);
  double cores = (double) (cpuOf(loop) - cpu) / (System.nanoTime() - began);
  long[] sorted = List.copyOf(delays).stream().mapToLong(it -> it).sorted().toArray();
  IO.println(
      "%.2f cores, %.0f answers a second, %d / %d ms after the install (p50 / p99)"
          .formatted(
              cores,
              sorted.length * 1e9 / (System.nanoTime() - began),
              sorted.length == 0 ? -1 : sorted[sorted.length / 2] / MS,
              sorted.length == 0 ? -1 : sorted[sorted.length * 99 / 100] / MS));
  System.exit(0);
}

void startNodes(Loop chassis, Endpoint input, int nodes) {
  int shards = 6 * nodes;
  replicas = new Fake[shards][2];
  var links = Stream.generate(() -> new InputLinks(chassis, "c", shards)).limit(nodes).toList();
  for (int shard = 0; shard < shards; shard++) {
    for (int copy = 0; copy < 2; copy++) {
      var fake = replicas[shard][copy] = new Fake();
      fake.standby = copy == 1;
      fake.links = links.get((shard + copy * (1 + shard / nodes)) % nodes);
      fake.links.add(shard, fake);
    }
  }
  for (int node = 0; node < nodes; node++) {
    InputLinks each = links.get(node);
    each.start(List.of(input));
    var turn = new AtomicInteger();
    Runnable report = () -> each.report(turn.incrementAndGet() % Math.ceilDiv(400, nodes) == 0);
    chassis.schedule(node * 125_000L, () -> chassis.every(nodes * 125_000L, report));
  }
}

void load(Loop chassis, int lagging, int rate) {
  long began = System.nanoTime();
  long flight = (lagging > 0 ? 200 : 5) * MS;
  var listed = new AtomicLong();
  IntStream.range(0, lagging).forEach(key -> Stream.of(owners(key)).forEach(it -> it.lag(key, 1)));
  chassis.every(
      MS,
      () -> {
        long now = System.nanoTime();
        while (head - 1000 < (now - began) * rate / (1000 * MS)) {
          int tenant = 1 + (int) (++head * 7919 % TENANTS);
          var switches = new SplittableRandom(tenant).ints(tenant % 40 == 0 ? 800 : 20, 0, SWITCHES);
          var step = new Step(head, tenant, now + flight);
          switches.forEach(key -> Stream.of(owners(key)).forEach(fake -> fake.steps.add(step)));
          follow(new AwaitedChange(head, tenant), step.doneAt);
        }
        while (listed.get() < (now - began) / MS * lagging / 1000) {
          long next = listed.getAndIncrement() + lagging;
          for (Fake fake : owners((int) (next % lagging))) {
            fake.lag((int) (next % lagging), 1 + next / lagging);
          }
        }
      });
}

Fake[] owners(int key) {
  return replicas[key % replicas.length];
}

/// As admission does, it asks every 50 ms who still holds the change up.
void follow(AwaitedChange change, long doneAt) {
  installs.await(
      change,
      50 * MS,
      pending -> {
        if (pending.installed()) {
          delays.add(System.nanoTime() - doneAt);
        } else {
          follow(change, doneAt);
        }
      });
}

void stuck(AwaitedChange change, long nanos) {
  installs.await(
      change,
      nanos,
      pending -> {
        if (pending.installed()) {
          throw new IllegalStateException("a stuck change was called installed");
        }
        stuck(change, 10_000 * MS);
      });
}

static long cpuOf(Loop loop) {
  return CompletableFuture.supplyAsync(
          () -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), loop)
      .join();
}
