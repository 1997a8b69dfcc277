package dev.tern.config.store;

import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.PortSchema;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.RateLimits;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What has become of the guests that a revert may plug in again. A guest is an interface id: only
 * operators give one to a port, while a tenant can make a port of any name. It holds a few forms
 * for each guest that it seeks, however long the past is.
 */
public final class Guests implements Past.Reader {
  /** What a set takes for one more name or id. */
  private static final int ENTRY_BYTES = 64;

  /**
   * One form of a port.
   *
   * @param own the port was the tenant's, or its heir's
   * @param deleted it had this form to its end. That is known only under a name that is sought
   */
  public record Sighting(Former former, Port port, boolean own, boolean deleted) {
    public boolean isLocked() {
      return former.notes().getOr(PortSchema.LOCKED, false);
    }

    public boolean isLimited() {
      return !port.limits().equals(RateLimits.NONE);
    }
  }

  /** What a finished one has seen. */
  record Seen(List<Sighting> sightings, boolean leapt, int sure) {}

  private final Catalog now;
  private final Past past;
  private final IntPredicate isOwn;
  private final Set<String> ids = new HashSet<>();
  private final IntSet idHashes = new IntOpenHashSet();
  private final Set<String> names = new HashSet<>();

  /** The keys of the tenant's ports with those names, at the group that has been reached. */
  private final Set<Integer> living = new HashSet<>();

  /** The latest first. The three maps have places in this. */
  private final List<Sighting> sightings = new ArrayList<>();

  private final Map<String, Integer> byId = new HashMap<>();
  private final Map<String, Integer> lockedByName = new HashMap<>();
  private final Map<String, Integer> limitedByName = new HashMap<>();
  private boolean leapt;

  /** So many sightings came after all that has been dropped of other tenants. */
  private int sure = Integer.MAX_VALUE;

  Guests(Catalog now, Past past, IntPredicate isOwn) {
    this.now = now;
    this.past = past;
    this.isOwn = isOwn;
  }

  /** Call before reading, for each guest that a port may get back. */
  void seek(ResourceName name, @Nullable String id) {
    Port present = (Port) now.find(name);
    if (id == null || (present != null && id.equals(present.ifaceId()))) {
      return;
    }
    past.hold(3 * ENTRY_BYTES);
    ids.add(id);
    idHashes.add(id.hashCode());
    names.add(name.name());
    if (present != null) {
      living.add(present.key());
    }
    for (var holder : now.portsWithId(id)) {
      var former = Former.of(holder, now.notes(holder), Former.Writer.OPERATOR);
      note(new Sighting(former, (Port) holder, isOwn.test(holder.tenant()), false));
    }
  }

  @Override
  public boolean wants(int owner) {
    return true;
  }

  /** Or one tenant could end another's revert, by writing more than is kept. */
  @Override
  public boolean needsAllOf(int owner) {
    return isOwn.test(owner);
  }

  @Override
  public void lacksSome() {
    sure = Math.min(sure, sightings.size());
  }

  /** Whether another tenant may have had the guest since its latest form that is known. */
  public boolean mayHavePassedOn(String id) {
    return byId.getOrDefault(id, 0) >= sure;
  }

  @Override
  public boolean seeksId(int hash) {
    return idHashes.contains(hash);
  }

  @Override
  public boolean mayNeed(Former former) {
    return former.resource() instanceof Port port
        ? ids.contains(port.ifaceId()) || hasSoughtName(port)
        : former.kind() == Kind.PORT && isOwn.test(former.owner());
  }

  private boolean hasSoughtName(Port port) {
    return isOwn.test(port.tenant()) && names.contains(port.name());
  }

  @Override
  public void undo(Former former) {
    if (leapt) {
      return;
    }
    if (former.resource() instanceof Port port) {
      boolean deleted = hasSoughtName(port) && living.add(port.key());
      note(new Sighting(former, port, isOwn.test(port.tenant()), deleted));
    } else if (former.kind() == Kind.PORT) {
      living.remove(former.key());
    }
  }

  private void note(Sighting sighting) {
    Port port = sighting.port;
    String id = port.ifaceId();
    boolean first = id != null && ids.contains(id) && isFirst(byId, id);
    first |= sighting.deleted && sighting.isLocked() && isFirst(lockedByName, port.name());
    first |= sighting.deleted && sighting.isLimited() && isFirst(limitedByName, port.name());
    if (first) {
      past.hold(sighting.former.heapBytes());
      sightings.add(sighting);
    }
  }

  private boolean isFirst(Map<String, Integer> places, String key) {
    return places.putIfAbsent(key, sightings.size()) == null;
  }

  @Override
  public void leap() {
    leapt = true;
  }

  @Override
  public boolean hasEnough() {
    return leapt || byId.size() == ids.size();
  }

  /** Goes on with one that began at the group which this has reached. */
  void undo(Seen earlier) {
    if (!leapt) {
      for (int i = 0; i < earlier.sightings.size(); i++) {
        if (i == earlier.sure) {
          lacksSome();
        }
        note(earlier.sightings.get(i));
      }
      leapt = earlier.leapt;
    }
  }

  Seen seen() {
    return new Seen(sightings, leapt, sure);
  }

  /**
   * The latest form of whichever port has had the guest. It throws a {@link Refusal} if this member
   * may have missed that.
   */
  public Sighting latestOf(String id, ResourceName port) {
    Integer place = byId.get(id);
    if (place == null) {
      throw unseen(port);
    }
    return sightings.get(place);
  }

  /** The restrained ports of this name that were deleted after that form, the latest first. */
  public List<Sighting> namesakesSince(String id, ResourceName port) {
    return Stream.of(lockedByName, limitedByName)
        .flatMap(places -> Stream.ofNullable(places.get(port.name())))
        .filter(place -> place < byId.getOrDefault(id, 0))
        .sorted(Comparator.naturalOrder())
        .map(sightings::get)
        .toList();
  }

  static Refusal unseen(ResourceName name) {
    return new Refusal(
        Code.GONE,
        "this input controller has missed some groups, so it cannot tell what became of "
            + name
            + "; ask another, or export the tenant with 'tern get --at'");
  }
}
