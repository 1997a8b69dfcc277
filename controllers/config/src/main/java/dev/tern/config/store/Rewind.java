package dev.tern.config.store;

import dev.tern.config.field.Fields;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.stream.Position;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out an earlier state from a catalog and the {@link Former}s since, the latest first. It
 * must get all those of the system tenant, and may get all those of one other. It holds only what
 * differs between the two states, and belongs to one thread at a time.
 */
public final class Rewind {
  /** What a finished one has undone, from that group back. It keeps no whole state in memory. */
  public record Undone(
      long group,
      List<Former> formers,
      Map<String, Integer> lastPlugged,
      Map<Integer, Integer> forerunners,
      Map<Integer, Heir> heirs,
      Map<String, Former> latestPorts) {}

  /**
   * A tenant that a revert has made since.
   *
   * @param last null while it exists
   */
  public record Heir(String name, @Nullable Former last) {}

  private final Catalog now;

  /** By {@link Store#id}, the earliest so far. */
  private final Map<Long, Former> then = new HashMap<>();

  /** The same for what has been deleted, as it was when that happened. */
  private final Map<Long, Former> last = new HashMap<>();

  /** For each interface id, the key of the latest port that had it on a switch. */
  private final Map<String, Integer> lastPlugged = new HashMap<>();

  /** For each tenant that a revert has made, the deleted one that it put back. */
  private final Map<Integer, Integer> forerunners = new HashMap<>();

  /** By key, the latest first. */
  private final Map<Integer, Heir> heirs = new LinkedHashMap<>();

  /** By name, what the latest write to a port of the tenant or its heirs replaced. */
  private final Map<String, Former> latestPorts = new HashMap<>();

  public Rewind(Catalog now) {
    this.now = now;
  }

  public Catalog now() {
    return now;
  }

  public void undo(Former former) {
    long id = Store.id(former.kind(), former.key());
    Resource present = now.find(former.kind(), former.key());
    boolean lives = present != null && Former.ownerOf(present) == former.owner();
    if (former.resource() != null) {
      then.put(id, former);
      if (!lives) {
        last.putIfAbsent(id, former);
      }
    } else {
      Former deletion = last.remove(id);
      Resource made = deletion == null ? present : deletion.resource();
      if (former.heirOf() != Resource.NO_KEY && made != null) {
        heirs.putIfAbsent(former.key(), new Heir(made.name(), deletion));
      }
      then.compute(id, (_, _) -> lives ? former : null);
    }
    if (former.heirOf() != Resource.NO_KEY) {
      forerunners.put(former.key(), former.heirOf());
    }
    if (former.resource() instanceof Port port && port.binding() != null) {
      lastPlugged.putIfAbsent(port.ifaceId(), port.key());
    }
    note(former);
  }

  /** Takes the formers of each of {@link #heirsCalled} in turn, before the tenant's own. */
  public void note(Former former) {
    if (former.resource() instanceof Port port) {
      latestPorts.putIfAbsent(port.name(), former);
    }
  }

  /** The tenants that reverts have made under this name, the latest first. */
  public List<Integer> heirsCalled(String name, @Nullable Undone earlier) {
    return Stream.concat(Stream.of(heirs), Stream.ofNullable(earlier).map(Undone::heirs))
        .flatMap(some -> some.entrySet().stream())
        .filter(heir -> heir.getValue().name.equals(name))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Goes on with one that began at the group which this has reached. */
  public void undo(Undone earlier) {
    earlier.lastPlugged.forEach(lastPlugged::putIfAbsent);
    forerunners.putAll(earlier.forerunners);
    earlier.latestPorts.forEach(latestPorts::putIfAbsent);
    earlier.formers.forEach(this::undo);
    earlier.heirs.forEach(heirs::putIfAbsent);
  }

  public Undone undone() {
    var formers = Stream.concat(last.values().stream(), then.values().stream()).toList();
    return new Undone(
        now.position().group(), formers, lastPlugged, forerunners, heirs, latestPorts);
  }

  /** How a resource of the earlier state was when it was deleted, or null if it still exists. */
  public @Nullable Former lastOf(Resource earlier) {
    return last.get(Store.id(earlier));
  }

  /** The same for the latest that has stood in its place, if nothing has its name now. */
  public @Nullable Former lastInPlaceOf(Resource earlier) {
    return earlier instanceof Port
        ? latestPorts.get(earlier.name())
        : heirs.values().stream()
            .filter(heir -> heir.name.equals(earlier.name()))
            .flatMap(heir -> Stream.ofNullable(heir.last))
            .findFirst()
            .orElse(lastOf(earlier));
  }

  /** Whether another of its tenant's ports has had a deleted port's interface since. */
  public boolean passedOn(Port deleted) {
    return lastPlugged.getOrDefault(deleted.ifaceId(), deleted.key()) != deleted.key();
  }

  /** Whether a tenant is the earlier one, or has come of it by reverts. */
  public boolean continues(Resource tenant, Resource earlier) {
    return Stream.iterate(tenant.key(), Objects::nonNull, forerunners::get)
        .limit(1L + forerunners.size())
        .anyMatch(key -> key == earlier.key());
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
   */
  public Catalog catalog(long group, int tenant) {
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
