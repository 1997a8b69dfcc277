package dev.tern.config.store;

import dev.tern.config.table.SharedTable;
import dev.tern.config.table.TaggedIndex;
import dev.tern.model.Resource;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The tenants or the switches, by key and by name. The two that were used last are at hand without
 * a look-up. Readers of a frozen directory may race to remember them, since any of them will do.
 */
@SuppressWarnings("ReferenceEquality")
public final class Directory<H extends Holder> {

  /** Makes a holder that an edition may write to: a copy, or else an empty one. */
  interface Maker<H> {
    H make(int key, @Nullable H other, long writer);
  }

  private final Maker<H> maker;
  private final ToLongFunction<String> hash;
  private SharedTable<H> byKey = SharedTable.ofObjects();
  private SharedTable<H> byName = SharedTable.ofObjects();

  /**
   * The keys of the names whose hash another name had when they came. It is nearly always empty.
   */
  private TreePMap<String, Integer> crowdedOut = TreePMap.empty();

  private TreePMap<String, Resource> inOrder = TreePMap.empty();
  private @Nullable H last;
  private @Nullable H earlier;

  Directory(Maker<H> maker) {
    this(maker, Directory::hash);
  }

  Directory(Maker<H> maker, ToLongFunction<String> hash) {
    this.maker = maker;
    this.hash = hash;
  }

  /** Both must be written under new editions from now on. */
  Directory<H> copy() {
    var copy = new Directory<>(maker, hash);
    copy.crowdedOut = crowdedOut;
    copy.byKey = byKey;
    copy.byName = byName;
    copy.inOrder = inOrder;
    return copy;
  }

  @Nullable H find(int key) {
    H holder = last;
    if (holder != null && holder.key == key) {
      return holder;
    }
    holder = earlier;
    return holder != null && holder.key == key ? holder : remember(byKey.get(key));
  }

  @Nullable H find(String name) {
    H holder = last;
    if (isCalled(holder, name)) {
      return holder;
    }
    holder = guess(hash.applyAsLong(name));
    if (isCalled(holder, name)) {
      return remember(holder);
    }
    Integer key = crowdedOut.get(name);
    return key == null ? null : find(key.intValue());
  }

  /** The holder whose name has the same hash. It reads nothing of the holder. */
  public @Nullable H guess(long hashOfName) {
    return byName.get(hashOfName);
  }

  public static long hash(String name) {
    return TaggedIndex.HASHER.hashCharsToLong(name);
  }

  /** For a {@code LookAhead}, as are the next two. */
  public long touch(long hashOfName) {
    return byName.touch(hashOfName);
  }

  public long touchKey(int key) {
    return byKey.touch(key);
  }

  public @Nullable H guessKey(int key) {
    return byKey.get(key);
  }

  /** The owners by name. It never changes. */
  public NavigableMap<String, Resource> inOrder() {
    return inOrder;
  }

  int size() {
    return byName.size() + crowdedOut.size();
  }

  /** In the order of keys. */
  public List<H> all() {
    return byKey.inOrder();
  }

  H toWrite(int key, long edition) {
    H holder = find(key);
    if (holder != null && holder.writer == edition) {
      return holder;
    }
    return replace(holder, maker.make(key, holder, edition), edition);
  }

  /** Leaves a holder with nothing but its owner. */
  void empty(int key, long edition) {
    H holder = Objects.requireNonNull(find(key));
    H bare = maker.make(key, null, edition);
    bare.owner = holder.owner;
    var _ = replace(holder, bare, edition);
  }

  private H replace(@Nullable H holder, H copy, long edition) {
    byKey = byKey.with(edition, copy.key, copy);
    if (copy.owner != null && !crowdedOut.containsKey(copy.owner.name())) {
      byName = byName.with(edition, hash.applyAsLong(copy.owner.name()), copy);
    }
    earlier = last == holder ? earlier : last;
    last = copy;
    return copy;
  }

  /** The name must be free. {@link #sort} must follow. */
  void add(Resource owner, long edition) {
    H holder = toWrite(owner.key(), edition);
    holder.owner = owner;
    long hashOfName = hash.applyAsLong(owner.name());
    if (guess(hashOfName) == null) {
      byName = byName.with(edition, hashOfName, holder);
    } else {
      crowdedOut = crowdedOut.plus(owner.name(), owner.key());
    }
  }

  /** It touches nothing else, so a load can leave it to another thread. */
  void sort(Resource owner) {
    inOrder = inOrder.plus(owner.name(), owner);
  }

  void remove(Resource owner, long edition) {
    H holder = toWrite(owner.key(), edition);
    holder.owner = null;
    if (crowdedOut.containsKey(owner.name())) {
      crowdedOut = crowdedOut.minus(owner.name());
    } else {
      byName = byName.with(edition, hash.applyAsLong(owner.name()), null);
    }
    inOrder = inOrder.minus(owner.name());
    dropIfUnused(holder, edition);
  }

  void dropIfUnused(H holder, long edition) {
    if (holder.owner == null && holder.isEmpty()) {
      byKey = byKey.with(edition, holder.key, null);
      last = null;
      earlier = null;
    }
  }

  private @Nullable H remember(@Nullable H holder) {
    if (holder != null && holder != last) {
      earlier = last;
      last = holder;
    }
    return holder;
  }

  private static boolean isCalled(@Nullable Holder holder, String name) {
    return holder != null && holder.owner != null && holder.owner.name().equals(name);
  }
}
