import dev.tern.config.field.ResourceName;
import dev.tern.confirm.report.*;
import dev.tern.confirm.report.LaggingSwitch.Condition;
import dev.tern.confirm.report.LaggingSwitch.Contact;
import dev.tern.confirm.uplink.InputLinks;
import dev.tern.input.InputController;
import dev.tern.input.replica.Configuration;
import dev.tern.node.*;
import it.unimi.dsi.fastutil.ints.*;
import java.lang.management.ManagementFactory;

/// Three real input controllers hear a region come back, while thousands of clients wait at one.
///
///     java -cp 'target/tern/lib/*' experiments/RegionReports.java PORT FOLDER [WAITERS] [installed|reachable]
///
/// 24 stand-ins speak for 15,000 switches in 144 shards. Each tenant has 20 switches, and one in 40
/// has 800. After 8 calm seconds every replica is gone. They return over 7 s, and know nothing of any
/// switch. Each switch is reached within 6 s, and confirms within 6 more, but a third stay away until
/// second 38. Each line is two seconds: the share of a core that the busiest `installs` thread took, the
/// plain changes that were saved and the slowest of them, and the waits that were answered.
static final int SWITCHES = 15_000;
static final int TENANTS = 10_000;
static final int NODES = 24;
static final int SHARDS = 144;
static final long MS = 1_000_000;

static final List<InputController> inputs = new ArrayList<>();
static final Int2ObjectMap<IntList> carried = new Int2ObjectOpenHashMap<>();
static volatile long began = Long.MAX_VALUE / 2;

static double now() {
  return (System.nanoTime() - began) / 1e9;
}

static Configuration log() {
  return inputs.getFirst().configuration();
}

static final class Replica implements InputLinks.Reporter {
  final Int2ObjectMap<LaggingSwitch> lagging = new Int2ObjectOpenHashMap<>();
  final InputLinks links;
  final int shard;
  final boolean standby;
  long loaded;

  Replica(InputLinks links, int shard, boolean standby) {
    this.links = links;
    this.shard = shard;
    this.standby = standby;
  }

  void load(Loop loop) {
    loaded = log().group();
    links.add(shard, this);
    for (int key : carried.keySet()) {
      if (Shard.of(key, SHARDS) == shard) {
        var random = new Random(key * 7919L);
        long reached = random.nextLong(6000 * MS);
        list(key, Condition.DOUBTFUL, Contact.UNSURE);
        if (random.nextInt(3) == 0) {
          loop.schedule(1000 * MS, () -> list(key, Condition.DOUBTFUL, Contact.LOST_BY_BOTH));
          reached += (long) ((38 - now()) * 1e9) - reached / 2;
        }
        loop.schedule(reached, () -> list(key, Condition.MENDING, Contact.REACHED));
        loop.schedule(
            reached + random.nextLong(6000 * MS),
            () -> {
              lagging.remove(key);
              links.changed(key);
            });
      }
    }
  }

  void list(int key, Condition condition, Contact contact) {
    var lacks = new ArrayList<UnconfirmedRange>();
    lacks.add(new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, loaded));
    for (int tenant : carried.get(key)) {
      lacks.add(new UnconfirmedRange(tenant, loaded, UnconfirmedRange.OPEN));
    }
    lagging.put(
        key,
        new LaggingSwitch(
            key, "hv-" + key, "is late", lacks, 0, false, !standby, List.of(), condition, contact, key, 0));
    links.changed(key);
  }

  public Progress progress() {
    long head = log().group();
    return new Progress(log().cluster(), head, head, Int2LongMaps.EMPTY_MAP, loaded);
  }

  public boolean standby() {
    return standby;
  }

  public Int2ObjectMap<LaggingSwitch> lagging() {
    return lagging;
  }

  public void rules(int switchKey, Consumer<Optional<SwitchRules>> answer) {}

  public void consider(Adoption question) {}
}

static final class Client {
  final Socket socket;
  final BufferedReader in;

  Client(int port) throws IOException {
    socket = new Socket("127.0.0.1", port);
    in = new BufferedReader(new InputStreamReader(socket.getInputStream(), "ISO-8859-1"), 1024);
  }

  int post(String query, String ops) throws IOException {
    String body = ("{'ops': [" + ops + "]}").replace('\'', '"');
    String head = "POST /v1/changes%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer t\r\nContent-Length: %d\r\n\r\n";
    socket.getOutputStream().write((head.formatted(query, body.length()) + body).getBytes());
    int status = Integer.parseInt(in.readLine().split(" ")[1]);
    long length = 0;
    for (String line; !(line = in.readLine()).isEmpty(); ) {
      length = line.toLowerCase().startsWith("content-length:") ? Long.parseLong(line.substring(15).trim()) : length;
    }
    while (length > 0) {
      length -= in.skip(length);
    }
    return status;
  }

  void putAll(int count, IntFunction<String> op) throws Exception {
    for (int from = 0; from < count; from += 250) {
      String ops = IntStream.range(from, from + 250).mapToObj(op).collect(Collectors.joining(","));
      for (int status; (status = post("", ops)) != 200; Thread.sleep(200)) {
        if (status < 429) {
          throw new IllegalStateException("status " + status);
        }
      }
    }
  }
}

static void clients(int count, List<Member> members, String query, long pauseMillis, LongConsumer saved) {
  for (int i = 0; i < count; i++) {
    int port = members.get(i % members.size()).port();
    Thread.startVirtualThread(
        () -> {
          var random = new Random();
          try {
            Thread.sleep(random.nextLong(pauseMillis));
            for (var client = new Client(port); ; Thread.sleep(pauseMillis)) {
              long sent = System.nanoTime();
              String op = "{'op': 'patch', 'kind': 'port', 'tenant': 't%d', 'name': 'p', 'description': '%d'}";
              if (client.post(query, op.formatted(random.nextInt(TENANTS), sent)) == 200) {
                saved.accept(System.nanoTime() - sent);
              }
            }
          } catch (Exception e) {
            System.out.println("a client ended: " + e);
          }
        });
  }
}

void main(String[] args) throws Exception {
  int base = Integer.parseInt(args[0]);
  BiFunction<String, Integer, Member> member = (name, i) -> new Member(name, "127.0.0.1", base + i * Member.PORTS);
  List<Member> members = IntStream.range(0, 3).mapToObj(i -> member.apply("input-" + i, i)).toList();
  List<Member> chassis = IntStream.range(0, NODES).mapToObj(i -> member.apply("chassis-" + i, 4 + i)).toList();
  var tuning = new Tuning(Map.of("election_timeout_ms", 2000L));
  var file = new ClusterFile(
      ClusterFile.FORMAT, Sha256.hex("t"), null, false, members, List.of(member.apply("logical", 3)), chassis, tuning);
  members.forEach(each -> inputs.add(InputController.start(file, each.name(), Path.of(args[1], each.name()), true)));
  while (!inputs.stream().allMatch(InputController::ready)) {
    Thread.sleep(100);
  }

  var host = new NettyHost(file, "chassis-0");
  Loop loop = host.newLoop("stand-ins");
  List<Replica> replicas = new ArrayList<>();
  for (int node = 0; node < NODES; node++) {
    var links = new InputLinks(loop, "chassis-" + node, SHARDS, 8);
    for (int shard = 0; shard < SHARDS; shard++) {
      if (shard % NODES == node || (shard + 1) % NODES == node) {
        replicas.add(new Replica(links, shard, shard % NODES != node));
        links.add(shard, replicas.getLast());
      }
    }
    var ticks = new AtomicLong();
    loop.execute(
        () -> {
          links.start(members.stream().map(each -> file.endpoint(each, Member.Service.CONFIRMATIONS)).toList());
          loop.every(5 * MS, () -> links.report(ticks.incrementAndGet() % 10 == 0));
        });
  }

  var operator = new Client(base);
  operator.putAll(SWITCHES, i ->
      "{'op': 'put', 'kind': 'switch', 'name': 'hv-%d', 'address': 'tcp:10.0.%d.%d:1', 'datapath_id': '%016x', 'tunnel_ip': '172.16.%2$d.%3$d'}"
          .formatted(i, i / 250, 1 + i % 250, i + 1));
  operator.putAll(TENANTS, i ->
      ("{'op': 'put', 'kind': 'tenant', 'name': 't%d'}, {'op': 'put', 'kind': 'network', 'tenant': 't%1$d', 'name': 'n'},"
              + "{'op': 'put', 'kind': 'subnet', 'tenant': 't%1$d', 'name': 's', 'network': 'n', 'cidr': '10.0.0.0/24'},"
              + "{'op': 'put', 'kind': 'port', 'tenant': 't%1$d', 'name': 'p', 'subnet': 's', 'switch': 'hv-%1$d'}")
          .formatted(i));
  var catalog = log().current();
  int[] keys = IntStream.range(0, SWITCHES).map(i -> catalog.find(ResourceName.ofSwitch("hv-" + i)).key()).toArray();
  for (int i = 0; i < TENANTS; i++) {
    int tenant = catalog.find(ResourceName.ofTenant("t" + i)).key();
    IntStream.concat(IntStream.of(i), new Random(i).ints(i % 40 == 0 ? 799 : 19, 0, SWITCHES))
        .distinct()
        .forEach(at -> carried.computeIfAbsent(keys[at], _ -> new IntArrayList()).add(tenant));
  }

  var plain = new LongAdder();
  var slowest = new LongAccumulator(Math::max, 0);
  var waited = new LongAdder();
  clients(20, members, "", 50, nanos -> {
    plain.increment();
    slowest.accumulate(nanos);
  });
  int waiters = args.length > 2 ? Integer.parseInt(args[2]) : 9000;
  clients(waiters, members.subList(1, 2), "?timeout=10s&wait=" + (args.length > 3 ? args[3] : "installed"), 3000, _ -> waited.increment());
  began = System.nanoTime();
  loop.execute(
      () -> {
        for (int i = 0; i < replicas.size(); i++) {
          Replica each = replicas.get(i);
          loop.schedule(8000 * MS, () -> each.links.remove(each.shard));
          loop.schedule(10_000 * MS + 7000 * MS * (i * NODES / replicas.size()) / NODES, () -> each.load(loop));
        }
      });

  var threads = ManagementFactory.getThreadMXBean();
  long[] ids = Thread.getAllStackTraces().keySet().stream()
      .filter(thread -> thread.getName().contains("installs")).mapToLong(Thread::threadId).toArray();
  long[] used = LongStream.of(ids).map(threads::getThreadCpuTime).toArray();
  long total = 0;
  for (int second = 2; second <= 50; second += 2) {
    Thread.sleep(Math.max(0, (long) ((second - now()) * 1000)));
    long most = 0;
    for (int i = 0; i < ids.length; i++) {
      long more = threads.getThreadCpuTime(ids[i]) - used[i];
      used[i] += more;
      total += more;
      most = Math.max(most, more);
    }
    System.out.printf(
        "%2d s: %3d%%, %4d saved, slowest %5d ms, %5d waits%n",
        second, most / (20 * MS), plain.sumThenReset(), slowest.getThenReset() / MS, waited.sumThenReset());
  }
  System.out.printf("%.1f s of each installs thread%n", total / 1e9 / ids.length);
  Runtime.getRuntime().exit(0);
}
