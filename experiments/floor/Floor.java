import java.io.*;
import java.net.*;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;

/**
 * The least program that moves Tern's work through Tern's shape. journal/floor.md says how to run it.
 *
 * <p>Controllers connect once. The client then plays turns. For each it tells every controller the
 * {@link Knobs}, and the controller builds new threads over the same sockets.
 */
public abstract class Floor {
  /** What a connection is for. The dialler says so in its first 12 bytes, with two numbers. */
  enum Use { CONTROL, HTTP, RAFT, GROUPS, RULES, REPORTS, PROOFS, TWIN }

  static final int MOST_DRIVERS = 6;
  static final int PATIENCE_S = 600;

  static final Map<String, List<String>> options = new HashMap<>();
  static List<InetSocketAddress> inputs, logicals, chassis, switches;
  static Work work;
  static int me;

  private static final Map<List<Integer>, CompletableFuture<Link>> accepted = new ConcurrentHashMap<>();

  Knobs knobs;
  final List<Loop> loops = new ArrayList<>();

  /** Builds a turn's loops. Every group up to {@code base} is installed. */
  abstract void begin(int base);

  /** Called before the loops stop. */
  void drain() {}

  /** Called after they have. */
  void end() {}

  /** The last group for an input controller, and the count of bundles for a chassis controller. */
  long count() { return 0; }

  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, e) -> { e.printStackTrace(); Runtime.getRuntime().halt(1); });
    int first = args[0].equals("client") ? 1 : 2;
    for (int i = first; i < args.length; i += 2) {
      options.computeIfAbsent(args[i].substring(2), _ -> new ArrayList<>()).add(args[i + 1]);
    }
    inputs = addresses("inputs");
    logicals = addresses("logical");
    chassis = addresses("chassis");
    switches = addresses("switches");
    work = new Work(switches.size());
    if (first == 1) System.exit(new Client().play() ? 0 : 1);
    me = Integer.parseInt(args[1]);
    listen(addresses(args[0].equals("input") ? "inputs" : args[0]).get(me));
    (switch (args[0]) { case "input" -> new Input(); case "logical" -> new Logical(); default -> new Chassis(); }).obey();
    System.exit(0);
  }

  static String option(String name, String otherwise) {
    return options.getOrDefault(name, Collections.singletonList(otherwise)).getLast();
  }

  /** Reads HOST:PORT or HOST:FIRST_PORT:COUNT, with commas between. */
  static List<InetSocketAddress> addresses(String name) throws IOException {
    var all = new ArrayList<InetSocketAddress>();
    for (String item : Objects.requireNonNull(option(name, null), "--" + name).split(",")) {
      String[] part = item.split(":");
      InetAddress host = InetAddress.getByName(part[0]);
      for (int i = 0; i < (part.length > 2 ? Integer.parseInt(part[2]) : 1); i++) {
        all.add(new InetSocketAddress(host, Integer.parseInt(part[1]) + i));
      }
    }
    return all;
  }

  private static void listen(InetSocketAddress own) {
    String host = option("listen", null);
    int listener = Sys.listen(host == null ? own : new InetSocketAddress(host, own.getPort()));
    Thread.ofPlatform().daemon().start(() -> {
      for (ByteBuffer hello = Sys.buffer(12); ; ) {
        int fd = Sys.accept(listener);
        if (Sys.readFully(fd, hello, 12)) slot(hello.getInt(0), hello.getInt(4), hello.getInt(8)).complete(new Link(fd));
      }
    });
  }

  private static CompletableFuture<Link> slot(int use, int a, int b) {
    return accepted.computeIfAbsent(List.of(use, a, b), _ -> new CompletableFuture<>());
  }

  static Link await(Use use, int a, int b) {
    return slot(use.ordinal(), a, b).orTimeout(PATIENCE_S, TimeUnit.SECONDS).join();
  }

  static Link dial(InetSocketAddress to, Use use, int a, int b) {
    int fd = Sys.connect(to);
    Sys.send(fd, Sys.buffer(12).putInt(use.ordinal()).putInt(a).putInt(b));
    return new Link(fd);
  }

  /** Follows the client's orders until it hangs up. Each answer is the counters so far. */
  private void obey() throws Exception {
    Link control = await(Use.CONTROL, 0, 0);
    for (String line; (line = control.readLine()) != null; ) {
      String[] word = line.split(" ");
      if (word[0].equals("begin")) {
        knobs = new Knobs(word[2]);
        begin(Integer.parseInt(word[1]));
        loops.forEach(Loop::start);
      } else if (word[0].equals("end")) {
        drain();
        for (Loop loop : loops) loop.stop();
        loops.clear();
        end();
      }
      long[] used = Sys.usage();
      control.writeLine(used[0] + " " + used[1] + " " + used[2] + " " + count());
    }
  }

  Loop loop(String name, char layer) {
    try {
      Loop loop = knobs.netty.indexOf(layer) < 0 ? new Loop.Direct()
          : (Loop) Class.forName("NettyLoop").getDeclaredConstructor().newInstance();
      loop.name = name;
      loop.spin = knobs.spinners.indexOf(layer) < 0 ? 0 : knobs.spin;
      loops.add(loop);
      return loop;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("NettyLoop and Netty are not on the class path", e);
    }
  }

  static void parallel(int count, java.util.function.IntConsumer job) {
    try (var pool = Executors.newFixedThreadPool(32)) {
      java.util.stream.IntStream.range(0, count).mapToObj(i -> CompletableFuture.runAsync(() -> job.accept(i), pool))
          .toList().forEach(CompletableFuture::join);
    }
  }

  /** Microseconds, for stamps. They mean something between processes only on one machine. */
  static int micros() { return (int) (System.nanoTime() / 1000); }

  static int drivingNode(int sw) { return sw % chassis.size(); }

  static int twinNode(int sw) {
    int n = chassis.size();
    return n == 1 ? -1 : (sw % n + 1 + sw / n % (n - 1)) % n;
  }

  static int driver(int sw, int drivers) {
    int n = chassis.size();
    return sw / (n * Math.max(1, n - 1)) % drivers;
  }
}

/** The design choices, as NAME=VALUE with commas between. The last of a name wins. Times are in µs. */
final class Knobs {
  private final Map<String, String> given = new HashMap<>();

  /** The client sends to "all" input controllers in turn, or to the "leader". */
  final boolean toLeader;
  /** Changes a second, and the percentage that wait for their install. */
  final int rate, waiting;
  /** Threads beside the Raft loop: h HTTP, d disk, a apply, p publish, j three more queues as in JRaft. */
  final String threads;
  /** "sync" is pwrite and fdatasync, "direct" one O_DIRECT|O_DSYNC write, and "none" is unsafe. */
  final String disk;
  /** The rest between groups, the fan-out that ends it, and the most entries in flight. */
  final long rest;
  final int hurry, flight;
  /** A follower commits on the leader's sync and its own, and sends down at once. */
  final boolean followersCommit;
  /** Groups go down before the commit. The chassis waits for the leader's word (1), or a majority's syncs (2). */
  final int early;
  /** How long followers, standby logical replicas, and reports that nobody waits for, may be held. */
  final long followers, standbys, reports;
  /** A group names the logical shards that it touches, and the others send no marker. */
  final boolean sparse;
  /** Each driver takes the streams itself ("own"), or from a compute loop ("handed"). */
  final boolean handed;
  /** Driver loops on a node, and threads that only send for a driver, once it has more than `share` bundles. */
  final int drivers, senders, share;
  /** Replies are read this often, or as they come if 0. "blind" tries each socket, without epoll. */
  final long replies;
  final boolean blind;
  /** Unanswered bundles for a switch; unanswered bundles of a driver that hold back wide changes. */
  final int depth, window;
  /** Wide changes yield to narrow ones after so many bundles. 0 is first come, first served. */
  final int slice;
  /** Bundles go in one io_uring submission, and so do lazy reads. */
  final boolean uring;
  /** The layers (i, l, c) that run on Netty, and those that poll for a while before they sleep. */
  final String netty, spinners;
  final long spin;

  Knobs(String text) {
    for (String item : text.split(",")) {
      if (!item.isEmpty()) given.put(item.split("=")[0], item.substring(item.indexOf('=') + 1));
    }
    toLeader = text("to", "all").equals("leader");
    rate = number("rate", 2000);
    waiting = number("wait", 100);
    threads = text("threads", "");
    disk = text("disk", "sync");
    rest = 1000L * number("rest", 0);
    hurry = number("hurry", 256);
    flight = number("flight", 16);
    followersCommit = number("fcommit", 0) == 1;
    early = number("early", 0);
    followers = 1000L * number("followers", 10_000);
    standbys = 1000L * number("standbys", 10_000);
    reports = 1000L * number("reports", 10_000);
    sparse = number("sparse", 0) == 1;
    handed = text("chassis", "own").equals("handed");
    drivers = number("drivers", 2);
    senders = number("senders", 0);
    share = number("share", 16);
    replies = 1000L * number("replies", 0);
    blind = number("blind", 0) == 1;
    depth = number("depth", 1);
    window = number("window", 1 << 30);
    slice = number("slice", 16);
    uring = number("uring", 0) == 1;
    netty = text("netty", "");
    spinners = text("spinners", "ilc");
    spin = 1000L * number("spin", 0);
    if (!given.isEmpty() || drivers > Floor.MOST_DRIVERS) throw new IllegalArgumentException("bad knobs: " + text);
  }

  /** How many loops of a chassis node take streams. */
  int readers() { return handed ? 1 : drivers; }

  private String text(String name, String otherwise) { return Objects.requireNonNullElse(given.remove(name), otherwise); }

  private int number(String name, int otherwise) { return Integer.parseInt(text(name, "" + otherwise)); }
}
