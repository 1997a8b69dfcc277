package dev.tern.config.store;

import dev.tern.config.field.Fields;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.stream.Position;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out an earlier state from a catalog and the {@link Former}s since, the latest first. It
 * must get all those of the system tenant, and may get all those of one other. It holds only what
 * differs between the two states, and belongs to one thread at a time.
 */
public final class Rewind {
  /** What a finished one has undone. */
  public record Undone(Map<Long, Former> then, Map<Long, Former> last) {}

  private final Catalog now;
  private final LongConsumer room;

  /** By {@link Store#id}, the earliest so far. */
  private final Map<Long, Former> then = new HashMap<>();

  /** The same for what has been deleted, as it was when that happened. */
  private final Map<Long, Former> last = new HashMap<>();

  /**
   * @param room is told of the bytes that it takes and gives up
   */
  public Rewind(Catalog now, LongConsumer room) {
    this.now = now;
    this.room = room;
  }

  public void undo(Former former) {
    long id = Store.id(former.kind(), former.key());
    Resource present = now.find(former.kind(), former.key());
    boolean keyInUse = present != null && Former.ownerOf(present) == former.owner();
    Former later = then.get(id);
    if (former.resource() == null) {
      set(id, keyInUse ? former : null, null);
    } else {
      boolean deleted = later == null ? !keyInUse : later.resource() == null;
      set(id, former, deleted ? former : last.get(id));
    }
  }

  private void set(long id, @Nullable Former earliest, @Nullable Former deletion) {
    room.accept(bytesOf(earliest, deletion) - bytesOf(then.get(id), last.get(id)));
    then.compute(id, (_, _) -> earliest);
    last.compute(id, (_, _) -> deletion);
  }

  @SuppressWarnings("ReferenceEquality") // One object takes its memory once.
  private static long bytesOf(@Nullable Former one, @Nullable Former other) {
    return (one == null ? 0 : one.heapBytes())
        + (other == null || other == one ? 0 : other.heapBytes());
  }

  /** Goes on with one that began at the group which this has reached. */
  public void undo(Undone earlier) {
    earlier.then.values().forEach(this::undo);
    earlier.last.forEach((id, deletion) -> set(id, then.get(id), deletion));
  }

  public Undone undone() {
    return new Undone(then, last);
  }

  /** How a resource of the earlier state was when it was deleted, or null if it still exists. */
  public @Nullable Former lastOf(Resource earlier) {
    return last.get(Store.id(earlier));
  }

  /** A tenant's name, if it exists or is in the earlier state. */
  @Nullable String nameOfTenant(int key) {
    Former former = then.get(Store.id(Kind.TENANT, key));
    Resource tenant =
        former == null || former.resource() == null
            ? now.find(Kind.TENANT, key)
            : former.resource();
    return tenant == null ? null : tenant.name();
  }

  /** The key that a tenant's name stood for, or {@link Resource#NO_KEY}. */
  public int tenantCalled(String name) {
    return earlier(Resource.SYSTEM_TENANT)
        .filter(each -> each.kind() == Kind.TENANT && each.name().equals(name))
        .mapToInt(Resource::key)
        .findAny()
        .orElse(Resource.NO_KEY);
  }

  /**
   * The earlier state of one tenant, with the switches and external networks. For the system tenant
   * it has every tenant too, but nothing that they own.
   *
   * @param beforeEach runs before each resource is added
   */
  public Catalog catalog(long group, int tenant, Runnable beforeEach) {
    boolean system = tenant == Resource.SYSTEM_TENANT;
    var store = new Store();
    Stream.concat(
            earlier(Resource.SYSTEM_TENANT)
                .filter(each -> system || each.kind() != Kind.TENANT || each.key() == tenant),
            system ? Stream.empty() : earlier(tenant))
        .sorted(Comparator.comparing(Resource::kind))
        .forEach(
            each -> {
              Former former = then.get(Store.id(each));
              beforeEach.run();
              store.add(each);
              store.noteTable.set(each, former == null ? now.notes(each) : former.notes());
            });
    return new Catalog(new Position(now.position().cluster(), group, 0), store);
  }

  private Stream<Resource> earlier(int owner) {
    return Stream.concat(
        ownedBy(owner, now).filter(each -> !then.containsKey(Store.id(each))),
        then.values().stream()
            .filter(former -> former.owner() == owner)
            .map(Former::resource)
            .filter(Objects::nonNull));
  }

  private static Stream<Resource> ownedBy(int owner, Catalog catalog) {
    return owner == Resource.SYSTEM_TENANT
        ? Stream.of(Kind.values())
            .filter(kind -> !kind.inTenant())
            .flatMap(kind -> catalog.all(owner, kind))
        : catalog.resourcesOf(owner).stream().skip(1);
  }

  /** Gives what would undo all the changes between two catalogs. It reads the whole of both. */
  public static void between(Catalog earlier, Catalog later, Consumer<Former> sink) {
    IntStream tenants =
        Stream.of(earlier, later)
            .flatMap(catalog -> catalog.all(Resource.SYSTEM_TENANT, Kind.TENANT))
            .mapToInt(Resource::key);
    for (int owner :
        IntStream.concat(IntStream.of(Resource.SYSTEM_TENANT), tenants).distinct().toArray()) {
      Map<Long, Resource> left = new HashMap<>();
      ownedBy(owner, later).forEach(each -> left.put(Store.id(each), each));
      List<Resource> before = ownedBy(owner, earlier).toList();
      for (Resource old : before) {
        Fields notes = earlier.notes(old);
        if (!old.equals(left.remove(Store.id(old))) || !notes.equals(later.notes(old))) {
          sink.accept(Former.of(old, notes, Former.Writer.UNSEEN));
        }
      }
      left.values().forEach(created -> sink.accept(Former.absent(created, Former.Writer.UNSEEN)));
    }
  }
}
