import com.sun.management.ThreadMXBean;
import dev.tern.chassis.table.*;
import dev.tern.node.Endpoint;
import dev.tern.openflow.*;
import dev.tern.stream.Position;
import dev.tern.universal.*;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.function.IntUnaryOperator;

/**
 * The CPU time and garbage of a chassis controller's work for each switch, with no sockets. Run it
 * as {@code java -XX:+UseZGC -Xms2g -Xmx2g -cp 'target/tern/lib/*' MeshCost.java}. For a build
 * that shares no bytes, swap the two halves of each line that ends in a comment "was".
 */
public class MeshCost {
  static final int PORTS = 100_000;
  static final int SWITCHES = 300;
  static final RuleStore store = new RuleStore(_ -> true);
  static final Map<Integer, DesiredTable> tables = new HashMap<>();
  static final Map<Integer, List<Update>> owed = new HashMap<>();
  static final ByteBuf out = Unpooled.directBuffer(1 << 17);
  static final Random random = new Random(1);
  static final int[] homes = random.ints(PORTS, 1, SWITCHES + 1).toArray();
  static long group;

  static List<byte[]> port(int tenant, int network, int port, int home) {
    Match in = Match.ANY.with(MatchField.REG0, 100L * tenant + network);
    Match mac = in.with(MatchField.ETH_DST, port);
    Action identity = Action.set(MatchField.METADATA, port);
    Action next = Action.resubmit(36);
    return List.of(
            UniversalRule.shared(tenant, Rule.of(35, 16, in.with(MatchField.REG8, port), identity, next)),
            UniversalRule.located(tenant, home, Rule.of(20, 1, mac, identity, next),
                Rule.of(20, 1, mac, Action.set(MatchField.TUN_DST, home), next)))
        .stream().map(rule -> new ChassisRecord.RuleAdd((UniversalRule) rule).encode()).toList();
  }

  static void commit(List<byte[]> removed, List<byte[]> added) {
    var records = new ArrayList<>(removed.stream().map(ChassisRecord::removalOf).toList());
    records.addAll(added);
    store.apply(new Position(1, ++group, group), records, new RuleStore.Listener() {
      public void put(ChassisRecord.SwitchPut record, DesiredTable table) {
        tables.put(record.key(), table);
      }

      public void updated(int key, Update update) {
        owed.computeIfAbsent(key, _ -> new ArrayList<>()).add(update);
      }
    });
  }

  static Delta delta(List<RuleEdit> edits, int key) {
    return Deltas.of(edits, key); // was return Delta.of(edits, key);
  }

  static int send(Delta d) {
    for (var c = d.new Cursor(); c.left() > 0; ) c.writeUpTo(out.clear(), 60 << 10); // was d.deletes().forEach(r -> write(FlowCommand.DELETE_STRICT, r)); d.adds().forEach(r -> write(FlowCommand.ADD, r));
    d.allShapes(true, shape -> shape != 0); // was d.adds().forEach(EncodedRule::shape);
    return d.size();
  }

  static void write(FlowCommand command, EncodedRule rule) {
    Messages.bundleAdd(out.writerIndex() > 60 << 10 ? out.clear() : out, 4, 1, command, rule);
  }

  static int compare(List<EncodedRule> listed) {
    var c = new TableComparison(tables.get(1).fill(), Portion.WHOLE, 1, true); listed.forEach(c::listed); Delta d = c.repair(); // was Delta d = Delta.fromDump(listed, delta(tables.get(1).fill(), 1).adds());
    return listed.size() + Objects.checkIndex(d.size(), 1);
  }

  static int sendOwed(int key) {
    return send(delta(owed.get(key).stream().flatMap(it -> it.edits().stream()).toList(), key));
  }

  static void time(String what, int switches, IntUnaryOperator work) {
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long nanos = thread.getCurrentThreadUserTime();
    long bytes = thread.getCurrentThreadAllocatedBytes();
    double rules = 0;
    for (int i = 0; i < switches; i++) {
      rules += work.applyAsInt(1 + i % SWITCHES);
    }
    System.out.printf("%-8s %6.1f ns and %5.1f bytes a rule, %.0f rules a switch%n", what,
        (thread.getCurrentThreadUserTime() - nanos) / rules,
        (thread.getCurrentThreadAllocatedBytes() - bytes) / rules, rules / switches);
  }

  public static void main(String[] arguments) {
    var all = new ArrayList<byte[]>();
    for (int key = 1; key <= SWITCHES; key++) {
      all.add(new ChassisRecord.SwitchPut(key, "hv-" + key, new Endpoint("hv", key, false), key, 1, 0, false).encode());
      for (int tenant = 1; tenant <= 11; tenant++) {
        all.add(new ChassisRecord.SpanJoin(tenant, key).encode());
      }
    }
    for (int port = 0; port < PORTS; port++) {
      all.addAll(port(1, 0, port, homes[port]));
    }
    commit(List.of(), all);
    for (int round = 0; round < 3; round++) {
      time("fill", SWITCHES, key -> {
        for (int port : random.ints(3, 4000, PORTS).toArray()) { // The tenant is busy meanwhile.
          commit(port(1, 0, port, homes[port]), port(1, 0, port, homes[port] = homes[port] % SWITCHES + 1));
        }
        return send(delta(tables.get(key).fill(), key));
      });
      var listed = new ArrayList<>(delta(tables.get(1).fill(), 1).adds());
      Collections.shuffle(listed, random);
      listed.replaceAll(rule -> EncodedRule.wrap(rule.bytes().clone()));
      time("compare", 20, _ -> compare(listed));

      owed.clear();
      var before = new ArrayList<byte[]>();
      var after = new ArrayList<byte[]>();
      for (int port = 0; port < 4000; port++) {
        before.addAll(port(1, round, port, homes[port]));
        after.addAll(port(1, round + 1, port, homes[port]));
      }
      commit(before, after);
      time("move", SWITCHES, MeshCost::sendOwed);

      owed.clear();
      for (int tenant = 2; tenant <= 11; tenant++) { // Ten small changes meet in each bundle.
        commit(round == 0 ? List.of() : port(tenant, 0, round, tenant), port(tenant, 0, round + 1, tenant));
      }
      time("ordinary", 300_000, MeshCost::sendOwed);
    }
  }
}
