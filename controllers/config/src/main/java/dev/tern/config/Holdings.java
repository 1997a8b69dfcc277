package dev.tern.config;

import static java.util.Comparator.comparing;

import dev.tern.model.Cidr;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's resources by name, and its subnets by range. The system tenant holds the switches
 * and the tenants. Names are not kept in order, which every change would pay for; the far rarer
 * lists scan instead.
 */
final class Holdings {
  /** Ports and switches are kept apart, so that the few things they refer to lie close together. */
  private final NameTable many = new NameTable();

  private final NameTable few = new NameTable();
  private final int[] counts = new int[Operation.KINDS.size()];
  private final RuleEstimate estimate = new RuleEstimate();

  /** Subnets by the key of their network or router, and then by first address. */
  private final TreeMap<Long, Subnet> ranges = new TreeMap<>();

  @Nullable Resource find(Kind kind, String name) {
    return table(kind).find(kind, name);
  }

  int count(Kind kind) {
    return counts[Store.index(kind)];
  }

  /** The first names in an order, of those that come after {@code start}. */
  List<String> namesAfter(Kind kind, String start, Comparator<String> order, long limit) {
    var lastOnTop = new PriorityQueue<>(order.reversed());
    for (String name : table(kind).of(kind).map(Resource::name).toList()) {
      if (order.compare(name, start) > 0
          && (lastOnTop.size() < limit || order.compare(name, lastOnTop.element()) < 0)) {
        lastOnTop.add(name);
        if (lastOnTop.size() > limit) {
          lastOnTop.remove();
        }
      }
    }
    return lastOnTop.stream().sorted(order).toList();
  }

  /** Ordered by kind and then name. */
  List<Resource> all() {
    return Operation.KINDS.stream()
        .filter(kind -> count(kind) > 0)
        .flatMap(kind -> table(kind).of(kind).sorted(comparing(Resource::name)))
        .toList();
  }

  /** A subnet of the network or router that overlaps the range. */
  @Nullable Subnet overlapping(int parent, Cidr cidr) {
    Map.Entry<Long, Subnet> last = ranges.floorEntry(range(parent, cidr.base() | ~cidr.mask()));
    return last != null
            && last.getKey() >>> Integer.SIZE == parent
            && last.getValue().cidr().overlaps(cidr)
        ? last.getValue()
        : null;
  }

  RuleEstimate estimate() {
    return estimate;
  }

  boolean isEmpty() {
    return many.isEmpty() && few.isEmpty();
  }

  void add(Resource resource) {
    table(resource.kind()).add(resource);
    counts[Store.index(resource.kind())]++;
    estimate.count(resource, 1);
    if (resource instanceof Subnet subnet) {
      ranges.put(range(subnet.network(), subnet.cidr().base()), subnet);
      if (subnet.routed()) {
        ranges.put(range(subnet.router(), subnet.cidr().base()), subnet);
      }
    }
  }

  void remove(Resource resource) {
    table(resource.kind()).remove(resource);
    counts[Store.index(resource.kind())]--;
    estimate.count(resource, -1);
    if (resource instanceof Subnet subnet) {
      ranges.remove(range(subnet.network(), subnet.cidr().base()));
      ranges.remove(range(subnet.router(), subnet.cidr().base()));
    }
  }

  NameTable table(Kind kind) {
    return kind == Kind.PORT || kind == Kind.SWITCH ? many : few;
  }

  private static long range(int parent, int ip) {
    return (long) parent << Integer.SIZE | Integer.toUnsignedLong(ip);
  }
}
