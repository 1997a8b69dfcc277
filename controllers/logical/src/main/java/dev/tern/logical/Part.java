package dev.tern.logical;

import static dev.tern.universal.ChassisRecord.WHOLE_SPAN;

import dev.tern.model.SecurityGroup;
import dev.tern.node.Digests;
import dev.tern.node.Placement;
import dev.tern.pipeline.Pipeline;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one group does to one tenant, before any rule is built. It knows its cost and the switches
 * that it may write. Once filled in it refers only to things that never change, so any thread can
 * turn it into records, at any time and any number of times.
 */
final class Part {
  /** A security group's rules, for nodes that do not have them. */
  private record Introduction(SecurityGroup group, int[] nodes) {}

  /**
   * A security group's new rules, for the switches that enforce it and the nodes that have the old
   * ones.
   */
  private record GroupEdit(SecurityGroup before, SecurityGroup now, int[] hosts, int[] nodes) {}

  private static final int MEMBERSHIP_BYTES = 32;

  final int tenant;
  private final Placement chassis;

  /** The nodes that have the tenant both before and after, in rising order. */
  private final int[] staying;

  private List<Placed> before = List.of();
  private List<Placed> after = List.of();
  private boolean rewritesSpan;
  private @Nullable TenantImage image;
  private int[] fresh = {};
  private final List<Introduction> introductions = new ArrayList<>();
  private final List<GroupEdit> edits = new ArrayList<>();
  private final List<ChassisRecord> memberships = new ArrayList<>();
  private long cost;

  Part(int tenant, Placement chassis, int[] staying) {
    this.tenant = tenant;
    this.chassis = chassis;
    this.staying = staying;
  }

  /** The same resources as they were and as they are, in the same order. */
  void rewrite(List<Placed> were, List<Placed> are) {
    if (staying.length > 0) {
      before = were;
      after = are;
      long rules = 0;
      for (int i = 0; i < were.size(); i++) {
        rules += Placed.cost(were.get(i).recipe()) + Placed.cost(are.get(i).recipe());
      }
      rewritesSpan = rules > 0;
      cost += rules;
    }
  }

  /** The whole tenant, for the nodes that its span has just reached. */
  void catchUp(TenantImage whole, int[] reached) {
    image = whole;
    fresh = reached;
    cost += whole.cost();
  }

  void introduce(SecurityGroup group, int[] to) {
    if (to.length > 0) {
      introductions.add(new Introduction(group, IntStream.of(to).filter(this::stays).toArray()));
      cost += CompiledGroups.cost(group);
    }
  }

  void edit(SecurityGroup was, SecurityGroup now, int[] hosts, int[] nodes) {
    if (nodes.length > 0) {
      edits.add(new GroupEdit(was, now, hosts, nodes));
      cost += CompiledGroups.cost(was) + CompiledGroups.cost(now);
    }
  }

  /** A switch joins or leaves the span, or begins or ceases to enforce a group. */
  void add(ChassisRecord membership) {
    memberships.add(membership);
  }

  /** About how many rules must be built. */
  long cost() {
    return cost;
  }

  /** About how much memory it keeps alive. */
  long bytes() {
    long bytes = (long) MEMBERSHIP_BYTES * memberships.size() + (image == null ? 0 : image.bytes());
    for (Placed each : before) {
      bytes += MEMBERSHIP_BYTES + Placed.bytes(each.recipe());
    }
    for (GroupEdit edit : edits) {
      bytes +=
          Placed.bytes(Pipeline.recipe(edit.before)) + (long) Integer.BYTES * edit.hosts.length;
    }
    return bytes + (long) MEMBERSHIP_BYTES * (after.size() + introductions.size());
  }

  /** Writes the holds that stand in for the records, and returns the nodes that got any. */
  int[] announce(ShardedOutput out) {
    IntSortedSet switches = new IntAVLTreeSet();
    memberships.forEach(record -> switches.add(record.switchKey()));
    edits.forEach(edit -> IntStream.of(edit.hosts).forEach(switches::add));
    for (int switchKey : switches) {
      out.toSwitch(switchKey, new ChassisRecord.Hold(tenant, switchKey).encode());
    }
    int[] whole = rewritesSpan ? staying : new int[0];
    out.toNodes(whole, new ChassisRecord.Hold(tenant, WHOLE_SPAN).encode());
    return IntStream.concat(
            IntStream.of(whole),
            switches.intStream().flatMap(key -> IntStream.of(chassis.nodesOf(key))))
        .distinct()
        .toArray();
  }

  /** How many resources it rewrites. */
  int rewrites() {
    return before.size();
  }

  /** Builds all the records. */
  void write(ShardedOutput out, CompiledGroups groups) {
    writeRewrites(0, rewrites(), out, out);
    writeRest(out, groups);
  }

  /** What follows the rewrites. Memberships come last, since a node applies them all at once. */
  void writeRest(ShardedOutput out, CompiledGroups groups) {
    for (Introduction each : introductions) {
      if (each.nodes.length > 0) {
        groups.of(each.group).forEach(record -> out.toNodes(each.nodes, record));
      }
    }
    edits.forEach(edit -> write(edit, out, groups));
    if (image != null) {
      image
          .records(fresh, groups)
          .forEachRemaining(each -> out.toNodes(each.nodes(), each.record()));
    }
    for (ChassisRecord record : memberships) {
      out.toNodes(
          chassis.where(record.switchKey(), node -> Arrays.binarySearch(fresh, node) < 0),
          record.encode());
    }
  }

  /**
   * Builds the records of some of the rewrites. All removals must be sent before any addition,
   * since one resource may take over another's rule.
   */
  void writeRewrites(int from, int to, ShardedOutput removals, ShardedOutput additions) {
    IntSet left = new IntOpenHashSet(0);
    for (ChassisRecord record : memberships) {
      if (record instanceof ChassisRecord.SpanLeave) {
        left.add(record.switchKey());
      }
    }
    List<UniversalRule> added = new ArrayList<>();
    for (int i = from; i < to; i++) {
      Set<UniversalRule> gone = new LinkedHashSet<>(before.get(i).rules());
      for (UniversalRule rule : after.get(i).rules()) {
        if (!gone.remove(rule)) {
          added.add(rule);
        }
      }
      for (UniversalRule rule : gone) {
        var add = new ChassisRecord.RuleAdd(rule);
        // A switch that leaves the span loses its local rules with the leave.
        if (!left.contains(add.switchKey())) {
          removals.toNodes(stayingFor(add), ChassisRecord.removalOf(add.encode()));
        }
      }
    }
    for (UniversalRule rule : added) {
      var add = new ChassisRecord.RuleAdd(rule);
      additions.toNodes(stayingFor(add), add.encode());
    }
  }

  private int[] stayingFor(ChassisRecord record) {
    return record.switchKey() == WHOLE_SPAN ? staying : chassis.among(staying, record.switchKey());
  }

  private static void write(GroupEdit edit, ShardedOutput out, CompiledGroups groups) {
    int[] to = edit.nodes;
    List<byte[]> were = groups.of(edit.before);
    List<byte[]> are = groups.of(edit.now);
    without(were, are).forEach(record -> out.toNodes(to, ChassisRecord.removalOf(record)));
    without(are, were).forEach(record -> out.toNodes(to, record));
  }

  private static List<byte[]> without(List<byte[]> records, List<byte[]> others) {
    Set<Long> ids = new HashSet<>();
    others.forEach(record -> ids.add(Digests.of(record)));
    return records.stream().filter(record -> !ids.contains(Digests.of(record))).toList();
  }

  private boolean stays(int node) {
    return Arrays.binarySearch(staying, node) >= 0;
  }
}
