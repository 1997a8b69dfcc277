import com.sun.management.ThreadMXBean;
import dev.tern.config.store.Past;
import dev.tern.config.store.Former;
import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Rewind;
import dev.tern.config.store.WayBack;
import dev.tern.input.trail.PastSearch;
import dev.tern.input.trail.PastTrail;
import dev.tern.node.Tuning;
import java.lang.management.ManagementFactory;

/**
 * What the past costs, in CPU time of one thread: 2,000 tenants of 100 ports on 100 switches, and
 * 2,000 moves of a port for each block. Run it with the input layer on the class path, and an empty
 * folder.
 */
void main(String[] args) throws Exception {
  var cpu = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  var machine = new ConfigMachine();
  machine.found(1);
  for (int i = 0; i < 100; i++) {
    machine.apply(0, List.of(change(("{'op':'put','kind':'switch','name':'hv-%d','address':'tcp:h:%d',"
        + "'datapath_id':'%016x','tunnel_ip':'172.16.0.%d'}").formatted(i, i + 1, i + 1, i + 1))));
  }
  var random = new Random(1);
  for (int t = 0; t < 2000; t++) {
    String own = "{'op':'put','tenant':'t" + t + "',";
    var ops = new StringBuilder("{'op':'put','kind':'tenant','name':'t" + t + "'}," + own + "'kind':'network','name':'n'},"
        + own + "'kind':'subnet','name':'s','network':'n','cidr':'10.0.0.0/16'}");
    for (int p = 0; p < 100; p++) {
      ops.append(",%s'kind':'port','name':'p%d','subnet':'s','switch':'hv-%d'}".formatted(own, p, random.nextInt(100)));
    }
    machine.apply(0, List.of(change(ops.toString())));
  }
  Path folder = Path.of(args[0]);
  var trail = new PastTrail(folder, Tuning.DEFAULTS, () -> 0, () -> 0, () -> 1L << 40, machine::catalog);
  var freely = new PastSearch.Pace(() -> {}, _ -> {});
  Catalog first = machine.catalog();
  for (int round = 1; round <= 4; round++) {
    long applying = 0;
    long writing = 0;
    long changes = 0;
    long bytes = -size(folder);
    for (int block = 0; block < 30; block++) {
      for (int group = 0; group < 500; group++) {
        var commands = Stream.generate(() -> change("{'op':'patch','kind':'port','tenant':'t%d','name':'p%d','switch':'hv-%d'}"
            .formatted(random.nextInt(2000), random.nextInt(100), random.nextInt(100)))).limit(4).toList();
        applying -= cpu.getCurrentThreadCpuTime();
        var applied = machine.apply(0, commands).group();
        trail.add(applied, 0);
        applying += cpu.getCurrentThreadCpuTime();
        changes += applied.changes().size();
      }
      machine.apply(0, List.of(new Command.Settle(machine.position().group(), List.of()).encode()));
      writing -= cpu.getCurrentThreadCpuTime();
      trail.search(freely);
      writing += cpu.getCurrentThreadCpuTime();
    }
    long reading = -cpu.getCurrentThreadCpuTime();
    new WayBack(trail.search(freely), machine.catalog(), first.position().group(), "t7", null);
    reading += cpu.getCurrentThreadCpuTime();
    long seeking = -cpu.getCurrentThreadCpuTime();
    trail.search(freely).read(machine.position(), first.position().group(), new Past.Reader() {
      public boolean wants(int owner) { return true; }
      public boolean needsAllOf(int owner) { return false; }
      public boolean mayNeed(Former former) { return false; }
      public void undo(Former former) {}
    });
    seeking += cpu.getCurrentThreadCpuTime();
    IO.println("through all owners: %d ms".formatted(seeking / 1_000_000));
    long leaping = -cpu.getCurrentThreadCpuTime();
    Rewind.between(first, machine.catalog(), _ -> {});
    leaping += cpu.getCurrentThreadCpuTime();
    IO.println("a change: apply %d ns, write %d ns, %d bytes; reading %d blocks back: %d ms; a leap: %d ms".formatted(
        applying / changes, writing / changes, (bytes + size(folder)) / changes, 30 * round, reading / 1_000_000, leaping / 1_000_000));
  }
}

long size(Path folder) {
  return Stream.of(folder.toFile().listFiles()).mapToLong(File::length).sum();
}

byte[] change(String ops) {
  byte[] body = ("{'ops':[" + ops + "]}").replace('\'', '"').getBytes();
  return new Command.Submit(Caller.OPERATOR, new Change(OperationParser.change(body), null)).encode();
}
