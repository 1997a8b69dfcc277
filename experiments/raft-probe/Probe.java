import dev.tern.consensus.*;
import dev.tern.node.*;
import java.util.concurrent.locks.LockSupport;

/**
 * One member of a three-member log with no other part of Tern: Probe INDEX DIR PORT RATE
 * [tuning=value...]. It proposes 300-byte commands at random times and prints, for each, the
 * scheduled time, the latency in microseconds and the outcome. See run.py.
 */
void main(String[] args) throws Exception {
  int port = Integer.parseInt(args[2]);
  var tuning = new HashMap<String, Long>();
  for (int i = 4; i < args.length; i++) {
    tuning.put(args[i].split("=")[0], Long.valueOf(args[i].split("=")[1]));
  }
  var inputs = IntStream.range(0, 3).mapToObj(i -> new Member("n" + i, "127.0.0.1", port + 10 * i));
  var cluster =
      new ClusterFile(1, "00".repeat(32), null, false, inputs.toList(),
          List.of(new Member("l", "127.0.0.1", 1)), List.of(new Member("c", "127.0.0.1", 9)),
          new Tuning(tuning));
  long imageMegabytes = Long.getLong("image", 0);
  var machine =
      new StateMachine<Boolean>() {
        public void found(long id) {}

        public List<Boolean> apply(long time, List<byte[]> commands) {
          return Collections.nCopies(commands.size(), true);
        }

        public Image capture() {
          return out -> {
            for (long i = 0; i < imageMegabytes * 1024; i++) {
              out.write(new byte[1024]);
            }
          };
        }

        public void restore(InputStream image) {}
      };
  String name = "n" + args[0];
  var log =
      ReplicatedLog.start(
          new NettyHost(cluster, name), cluster, name, Path.of(args[1], name), true, machine);
  while (!log.ready()) {
    Thread.sleep(5);
  }
  var lines = new ConcurrentLinkedQueue<String>();
  Thread.ofPlatform().start(() -> {
    while (true) {
      LockSupport.parkNanos(50_000_000);
      var text = new StringBuilder("role " + log.status().role() + " " + log.status().lastIndex()
          + "/" + log.status().term());
      for (String line; (line = lines.poll()) != null; ) {
        text.append('\n').append(line);
      }
      IO.println(text);
    }
  });
  var random = new Random();
  double meanNanos = 1e9 / Double.parseDouble(args[3]);
  for (long due = System.nanoTime(); ; due += (long) (random.nextExponential() * meanNanos)) {
    while (System.nanoTime() < due) {
      LockSupport.parkNanos(due - System.nanoTime());
    }
    long scheduled = due;
    log.propose(new byte[300], false, outcome -> lines.add(scheduled + " "
        + (System.nanoTime() - scheduled) / 1000 + " " + outcome.getClass().getSimpleName()));
  }
}
