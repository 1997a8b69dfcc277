package dev.tern.config.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tern.config.schema.Claim;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Schema;
import dev.tern.config.table.SharedTable;
import dev.tern.config.table.TaggedIndex;
import dev.tern.model.Cidr;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import io.netty.buffer.ByteBufUtil;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * One tenant and all that it owns, in a few arrays that are written in place. The system tenant has
 * what is in no tenant, but for the switches and the tenants.
 *
 * <p>A snapshot freezes only the records, and a {@link Catalog} the indexes too. So the indexes
 * have an edition of their own, which {@link #prepare} takes.
 */
public final class TenantResources extends Holder {
  /** A larger index is split, so that a write copies or resizes only a part of it. */
  private static final int MOST_IN_ONE = 4096;

  private static final int PARTS = 256;
  private static final int ROW_BITS = 24;
  private static final int NAMES = 1;
  private static final int KEYS = 2;
  private static final int CLAIMS = 3;
  private static final int KINDS = Operation.KINDS.size();

  public final Records records;

  /** By kind, its resources; and then by kind, the references to them from within the tenant. */
  private final int[] counts;

  /** Rows by name, by key and by claim. The row that a tag leads to must be checked. */
  private TaggedIndex index;

  /** A large tenant has these in place of that, which is then empty. */
  private TaggedIndex @Nullable [] parts;

  private RuleEstimate estimate;
  private long nameBytes;

  /**
   * Who refers to each of its resources. Most tenants never ask, so it is made on first use, or
   * while that is still quick.
   */
  private @Nullable Claims references;

  /** Subnets by the key of their network or router, and then by first address. Made likewise. */
  private @Nullable TreePMap<Long, Subnet> ranges;

  TenantResources(int key, @Nullable TenantResources other, long writer) {
    super(key, other == null ? null : other.owner, writer);
    if (other == null) {
      records = new Records();
      counts = new int[2 * KINDS];
      index = new TaggedIndex(ROW_BITS);
      estimate = new RuleEstimate();
    } else {
      records = other.records.copy();
      counts = other.counts.clone();
      index = other.index;
      parts = other.parts;
      estimate = other.estimate;
      nameBytes = other.nameBytes;
      references = other.references;
      ranges = other.ranges;
    }
  }

  /** Call before writing. */
  TenantResources prepare(long edition) {
    if (index.edition != edition) {
      index = new TaggedIndex(index, edition);
      parts = parts == null ? null : parts.clone();
      estimate = new RuleEstimate(estimate, edition);
      references = references == null ? null : references.copy();
    }
    return this;
  }

  /** From now on its records never change: the store writes to a copy. */
  TenantResources frozen() {
    writer = 0;
    return this;
  }

  /** Or {@link Records#NONE}, as are those below. */
  public int row(Kind kind, String name) {
    byte[] bytes = name.getBytes(UTF_8);
    long tag = nameTag(kind, TaggedIndex.HASHER.hashBytesToLong(bytes));
    TaggedIndex part = partWith(tag);
    for (int slot = part.first(tag); slot != TaggedIndex.END; slot = part.next(tag, slot)) {
      int row = (int) part.value(slot);
      if (records.isOf(row, kind) && records.isCalled(row, bytes)) {
        return row;
      }
    }
    return Records.NONE;
  }

  int row(Kind kind, int key) {
    long tag = tag(kind, key);
    TaggedIndex part = partWith(tag);
    for (int slot = part.first(tag); slot != TaggedIndex.END; slot = part.next(tag, slot)) {
      if (records.isOf((int) part.value(slot), kind)) {
        return (int) part.value(slot);
      }
    }
    return Records.NONE;
  }

  @Nullable Resource owner(Claim claim) {
    long tag = tag(claim);
    TaggedIndex part = partWith(tag);
    for (int slot = part.first(tag); slot != TaggedIndex.END; slot = part.next(tag, slot)) {
      Resource resource = records.resource((int) part.value(slot));
      if (requireNonNull(claim.unique().valueInTenant).applyAsLong(resource) == claim.value()) {
        return resource;
      }
    }
    return null;
  }

  long nameBytes() {
    return nameBytes;
  }

  int count(Kind kind) {
    return counts[Store.index(kind)];
  }

  /** So many names on each side of this one. It reads only the records. */
  NavigableSet<String> namesAround(Kind kind, String name, int count) {
    var names = new TreeSet<String>();
    NameOrder.before(records, kind, name).limit(count).forEach(row -> names.add(records.name(row)));
    NameOrder.after(records, kind, name).limit(count).forEach(row -> names.add(records.name(row)));
    return names;
  }

  /** Ordered by kind and then name. If it is urgent, several threads may share the work. */
  List<Resource> all(boolean urgent) {
    record Named(Kind kind, String name, int row) {}
    if (records.size() <= Records.PAGE_ROWS) {
      List<Resource> few = new ArrayList<>(records.size());
      records.forEach(row -> few.add(records.resource(row)));
      few.sort(
          (one, other) ->
              one.kind() == other.kind()
                  ? one.name().compareTo(other.name())
                  : one.kind().compareTo(other.kind()));
      return few;
    }
    var rows = new IntArrayList(records.size());
    records.forEach(rows::add);
    // Decoded in order, they lie in memory as they will be read.
    return StreamSupport.intStream(
            rows.spliterator(), urgent && rows.size() > TenantRemoval.RESOURCES_PER_TASK)
        .mapToObj(row -> new Named(records.kind(row), records.name(row), row))
        .sorted(Comparator.comparing(Named::kind).thenComparing(Named::name))
        .map(each -> records.resource(each.row))
        .toList();
  }

  /** Whether anything in the tenant refers to a resource of the kind. */
  boolean refersTo(Kind kind) {
    return counts[KINDS + Store.index(kind)] > 0;
  }

  /** Passes on the {@link Store#id} of each referrer, in no order. It counts as a write. */
  void forEachReferrer(Resource to, LongConsumer action) {
    references().forEachOwner(Store.id(to), action);
  }

  /** It counts as a write. */
  int countReferrers(Resource to) {
    return references().count(Store.id(to));
  }

  private Claims references() {
    if (references == null) {
      references = new Claims();
      records.forEach(
          row -> {
            Resource from = records.resource(row);
            Schema.of(from.kind())
                .findReferences(from, (kind, key) -> note(Store.id(from), kind, key, true));
          });
    }
    return references;
  }

  /** A subnet of the network or router that overlaps the range. It counts as a write. */
  @Nullable Subnet overlapping(int parent, Cidr cidr) {
    if (count(Kind.SUBNET) == 0) {
      return null;
    }
    if (ranges == null) {
      ranges = TreePMap.empty();
      records.forEach(
          row -> {
            if (records.isOf(row, Kind.SUBNET)) {
              place((Subnet) records.resource(row), true);
            }
          });
    }
    Map.Entry<Long, Subnet> last =
        requireNonNull(ranges).floorEntry(range(parent, cidr.base() | ~cidr.mask()));
    return last != null
            && last.getKey() >>> Integer.SIZE == parent
            && last.getValue().cidr().overlaps(cidr)
        ? last.getValue()
        : null;
  }

  public RuleEstimate estimate() {
    return estimate;
  }

  @Override
  boolean isEmpty() {
    return records.size() == 0;
  }

  @Override
  public long touch(int step) {
    return switch (step) {
      case 0 -> key;
      case 1 -> counts[0] + index.size() + records.size() + estimate.switches() + touchOwner(0);
      case 2 -> index.length() + records.touch(false) + estimate.touch(false) + touchOwner(1);
      default -> index.touch() + records.touch(true) + estimate.touch(true) + touchOwner(2);
    };
  }

  /** Makes room in the index for the records that were loaded. */
  void reserve() {
    if (4 * records.size() > MOST_IN_ONE) {
      split();
      references = new Claims();
    } else {
      index.resize(4 * records.size());
    }
  }

  /** Call between two writes, since it reads the records. */
  void growIfLarge() {
    if (index.size() > MOST_IN_ONE) {
      split();
      var _ = references();
    }
  }

  private void split() {
    TaggedIndex whole = index;
    var empty = new TaggedIndex(ROW_BITS);
    index = new TaggedIndex(empty, whole.edition);
    parts = new TaggedIndex[PARTS];
    Arrays.fill(parts, empty);
    whole.forEach(entry -> set(entry, (int) entry & ~(-1 << ROW_BITS), true));
  }

  private TaggedIndex partWith(long tag) {
    return parts == null ? index : parts[partOf(tag)];
  }

  /** It goes by the hash's last bits, since the first choose a slot. */
  private static int partOf(long tag) {
    return (int) (tag >>> Integer.SIZE) & (PARTS - 1);
  }

  /** Enters a row in the indexes or takes it out, but for its claims and references. */
  void index(int row, Resource resource, boolean present) {
    Kind kind = records.kind(row);
    set(nameTag(kind, records.hashOfName(row)), row, present);
    set(tag(kind, records.key(row)), row, present);
    counts[Store.index(kind)] += present ? 1 : -1;
    estimate.count(resource, present ? 1 : -1);
    nameBytes += (present ? 1L : -1L) * ByteBufUtil.utf8Bytes(resource.name());
    if (resource instanceof Subnet subnet) {
      place(subnet, present);
    }
  }

  void hold(Claim claim, int row, boolean held) {
    set(tag(claim), row, held);
  }

  void refer(long from, Kind kind, int key, boolean present) {
    counts[KINDS + Store.index(kind)] += present ? 1 : -1;
    note(from, kind, key, present);
  }

  private void note(long from, Kind kind, int key, boolean present) {
    if (references != null && kind.inTenant()) {
      references.set(index.edition, Store.id(kind, key), from, present ? from : Resource.NO_KEY);
    }
  }

  private void place(Subnet subnet, boolean present) {
    for (int parent : new int[] {subnet.network(), subnet.router()}) {
      if (ranges != null && parent != Resource.NO_KEY) {
        long range = range(parent, subnet.cidr().base());
        ranges = present ? ranges.plus(range, subnet) : ranges.minus(range);
      }
    }
  }

  private void set(long tag, int row, boolean present) {
    TaggedIndex part = partWith(tag);
    if (parts != null && part.edition != index.edition) {
      part = new TaggedIndex(part, index.edition);
      parts[partOf(tag)] = part;
    }
    if (present) {
      part.add(tag, row);
    } else {
      part.remove(tag, row);
    }
  }

  private static long nameTag(Kind kind, long hash) {
    return tag(NAMES, (int) hash + kind.id());
  }

  /** No two keys of a kind have the same tag. */
  private static long tag(Kind kind, int key) {
    return tag(KEYS, spread(key, kind.id()));
  }

  /** No two scopes have the same tag for one value, so a record need only show the value. */
  private static long tag(Claim claim) {
    return tag(CLAIMS + claim.unique().index, spread(claim.scope(), claim.value()));
  }

  private static long tag(int sort, int hash) {
    return (long) hash << Integer.SIZE | (long) sort << ROW_BITS;
  }

  /** For each salt it is one to one. */
  private static int spread(int number, long salt) {
    long scattered = HashCommon.mix((salt + 1) * SharedTable.SCATTER);
    return HashCommon.murmurHash3(number + (int) (scattered >>> Integer.SIZE));
  }

  private static long range(int parent, int ip) {
    return (long) parent << Integer.SIZE | Integer.toUnsignedLong(ip);
  }
}
