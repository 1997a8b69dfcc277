package dev.tern.config;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tern.model.Cidr;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * One tenant's resources by name, and its subnets by range. The system tenant holds the switches
 * and the tenants. Only its own {@link SharedTable edition} may write to it.
 */
final class Holdings {
  /** How many names on each side of a missing one are compared with it. */
  static final int NEIGHBOURS = 100;

  /** Seeded anew in each process, so that no tenant can choose names that collide. */
  private static final Hasher64 HASHER = Hashing.komihash5_0(SharedTable.SCATTER);

  private record Sorted(Kind kind, NavigableMap<String, Resource> names) {}

  /** That of its tables, which is its own, so that it can be frozen alone. */
  private final long edition;

  /** The edition of the store that may write to it, or 0 if none may. */
  private long writer;

  private final int[] counts;
  private final RuleEstimate estimate;

  /** Ports and switches are kept apart, so that the few things they refer to lie close together. */
  private SharedTable<Resource> many = SharedTable.ofObjects();

  private SharedTable<Resource> few = SharedTable.ofObjects();

  /** Subnets by the key of their network or router, and then by first address. */
  private TreePMap<Long, Subnet> ranges = TreePMap.empty();

  /** These are many and seldom change, so they are kept in order. A list sorts any other kind. */
  private TreePMap<String, Resource> switches = TreePMap.empty();

  private TreePMap<String, Resource> tenants = TreePMap.empty();

  /** The last long list, for its next page. Readers may race to set it. */
  private @Nullable Sorted sorted;

  Holdings() {
    edition = 0;
    counts = new int[Operation.KINDS.size()];
    estimate = new RuleEstimate();
  }

  Holdings(Holdings other, long writer) {
    this.writer = writer;
    edition = SharedTable.newEdition();
    counts = other.counts.clone();
    estimate = new RuleEstimate(other.estimate, edition);
    many = other.many;
    few = other.few;
    ranges = other.ranges;
    switches = other.switches;
    tenants = other.tenants;
  }

  boolean writableBy(long storeEdition) {
    return writer == storeEdition;
  }

  /** From now on it never changes: the store writes to a copy. */
  Holdings frozen() {
    writer = 0;
    return this;
  }

  @Nullable Resource find(Kind kind, String name) {
    Resource found = table(kind).get(hash(kind, name));
    return found != null && found.kind() == kind && found.name().equals(name) ? found : null;
  }

  int count(Kind kind) {
    return counts[Store.index(kind)];
  }

  /** The resources of a kind, by name. Do not change the map. */
  NavigableMap<String, Resource> named(Kind kind) {
    if (!kind.inTenant()) {
      return kind == Kind.SWITCH ? switches : tenants;
    }
    Sorted last = sorted;
    if (last != null && last.kind == kind) {
      return last.names;
    }
    var names = new TreeMap<String, Resource>();
    table(kind)
        .forEach(
            resource -> {
              if (resource.kind() == kind) {
                names.put(resource.name(), resource);
              }
            });
    if (names.size() > 2 * NEIGHBOURS) {
      sorted = new Sorted(kind, names);
    }
    return names;
  }

  /** The names before this one, nearest first, and then those after it. */
  Set<String> near(ResourceName missing) {
    NavigableMap<String, Resource> names = named(missing.kind());
    Set<String> near = new LinkedHashSet<>();
    for (var side :
        List.of(
            names.headMap(missing.name(), false).descendingMap(),
            names.tailMap(missing.name(), false))) {
      side.values().stream().limit(NEIGHBOURS).map(Resource::name).forEach(near::add);
    }
    return near;
  }

  /** Ordered by kind and then name. */
  List<Resource> all() {
    return Operation.KINDS.stream()
        .filter(kind -> count(kind) > 0)
        .flatMap(kind -> named(kind).values().stream())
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
    return many.size() + few.size() == 0;
  }

  /** The name must be free. */
  void add(Resource resource) {
    int before = table(resource.kind()).size();
    name(resource, resource);
    if (table(resource.kind()).size() == before) {
      // The odds are below one in 10^13, and the next start draws another seed.
      throw new IllegalStateException("another name has the hash of " + resource.name());
    }
    counts[Store.index(resource.kind())]++;
    estimate.count(resource, 1);
    if (resource instanceof Subnet subnet) {
      ranges = ranges.plus(range(subnet.network(), subnet.cidr().base()), subnet);
      if (subnet.routed()) {
        ranges = ranges.plus(range(subnet.router(), subnet.cidr().base()), subnet);
      }
    }
  }

  void remove(Resource resource) {
    name(resource, null);
    counts[Store.index(resource.kind())]--;
    estimate.count(resource, -1);
    if (resource instanceof Subnet subnet) {
      ranges =
          ranges
              .minus(range(subnet.network(), subnet.cidr().base()))
              .minus(range(subnet.router(), subnet.cidr().base()));
    }
  }

  /** Lets a resource's name stand for another form of it, or for nothing. */
  void name(Resource resource, @Nullable Resource now) {
    Kind kind = resource.kind();
    String name = resource.name();
    SharedTable<Resource> written = table(kind).with(edition, hash(kind, name), now);
    if (kind == Kind.PORT || kind == Kind.SWITCH) {
      many = written;
    } else {
      few = written;
    }
    if (kind == Kind.SWITCH) {
      switches = now == null ? switches.minus(name) : switches.plus(name, now);
    } else if (kind == Kind.TENANT) {
      tenants = now == null ? tenants.minus(name) : tenants.plus(name, now);
    }
    sorted = null;
  }

  private SharedTable<Resource> table(Kind kind) {
    return kind == Kind.PORT || kind == Kind.SWITCH ? many : few;
  }

  private static long hash(Kind kind, String name) {
    return HASHER.hashCharsToLong(name) + kind.id();
  }

  private static long range(int parent, int ip) {
    return (long) parent << Integer.SIZE | Integer.toUnsignedLong(ip);
  }
}
