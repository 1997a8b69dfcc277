package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.node.Shard;
import dev.tern.pipeline.Pipeline;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's resources, with the indexes that say what a change affects. It holds no rules: they
 * are cheaper to build again than to keep. Records may be stored in any order, and references
 * resolve once a whole group is in.
 */
final class TenantState {
  /** Told when a switch gains its first, or loses its last, reason to hold something. */
  interface Flips {
    Flips IGNORED = new Flips() {};

    default void span(int switchKey) {}

    default void host(int group, int switchKey) {}

    default void hostShard(int group, int shard) {}
  }

  /** Where a security group is enforced: members by switch, and such switches by chassis shard. */
  record Hosts(Tally switches, Tally shards) {
    Hosts() {
      this(new Tally(), new Tally());
    }
  }

  private final int key;
  private final Long2ObjectMap<Resource> resources = new Long2ObjectOpenHashMap<>();
  private final Int2ObjectMap<IntSet> portsOfSubnet = new Int2ObjectOpenHashMap<>(2);
  private final Int2ObjectMap<Hosts> hostsOfGroup = new Int2ObjectOpenHashMap<>(2);
  private final Tally span = new Tally();
  private final int[] portsInShard;

  TenantState(int key, int chassisShards) {
    this.key = key;
    this.portsInShard = new int[chassisShards];
  }

  /** Tells resources apart within a tenant, and orders them by kind and then by key. */
  @SuppressWarnings("EnumOrdinal")
  static long id(Kind kind, int key) {
    return (long) kind.ordinal() << Integer.SIZE | key;
  }

  int key() {
    return key;
  }

  void store(ConfigRecord record, Flips flips) {
    long id = id(record.kind(), record.key());
    Resource now = record instanceof ConfigRecord.Put(Resource resource) ? resource : null;
    Resource before = now == null ? resources.remove(id) : resources.put(id, now);
    if (before instanceof Port port) {
      IntSet siblings = portsOfSubnet.get(port.subnet());
      siblings.remove(port.key());
      if (siblings.isEmpty()) {
        portsOfSubnet.remove(port.subnet());
      }
      count(port, -1, flips);
    }
    if (now instanceof Port port) {
      portsOfSubnet.computeIfAbsent(port.subnet(), _ -> new IntOpenHashSet(2)).add(port.key());
      count(port, 1, flips);
    }
  }

  private void count(Port port, int step, Flips flips) {
    Port.Binding binding = port.binding();
    if (binding == null) {
      return;
    }
    int home = binding.switchKey();
    int shard = Shard.of(home, portsInShard.length);
    portsInShard[shard] += step;
    if (span.add(home, step)) {
      flips.span(home);
    }
    for (int group : Pipeline.enforcedGroups(port)) {
      Hosts hosts = hostsOfGroup.computeIfAbsent(group, _ -> new Hosts());
      if (hosts.switches.add(home, step)) {
        flips.host(group, home);
        if (hosts.shards.add(shard, step)) {
          flips.hostShard(group, shard);
        }
      }
      if (hosts.switches.isEmpty()) {
        hostsOfGroup.remove(group);
      }
    }
  }

  boolean isEmpty() {
    return resources.isEmpty();
  }

  @Nullable Resource get(long id) {
    return resources.get(id);
  }

  int networkOf(Port port) {
    var subnet = (Subnet) get(id(Kind.SUBNET, port.subnet()));
    return Objects.requireNonNull(subnet, "a port's subnet is missing").network();
  }

  /** In no particular order. */
  IntSet portsOf(int subnet) {
    return portsOfSubnet.getOrDefault(subnet, IntSet.of());
  }

  Hosts hostsOf(int group) {
    Hosts hosts = hostsOfGroup.get(group);
    return hosts == null ? new Hosts() : hosts;
  }

  boolean spans(int switchKey) {
    return span.has(switchKey);
  }

  boolean reaches(int chassisShard) {
    return portsInShard[chassisShard] > 0;
  }

  /** Copies references and nothing more, so it is quick. */
  TenantImage image() {
    return new TenantImage(key, portsInShard.length, resources.values().toArray(new Resource[0]));
  }
}
