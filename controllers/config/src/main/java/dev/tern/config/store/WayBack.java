package dev.tern.config.store;

import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's earlier state, and what a revert must know of the time since. It reads the {@link
 * Past} as it is asked, and belongs to one thread. Any method may throw a {@link Refusal}.
 */
public final class WayBack {
  /** What a catalog takes for each resource, beside the resource itself. */
  private static final int INDEXED_BYTES = 300;

  /**
   * What one has worked out, so that the next need read only the groups since. It keeps no whole
   * state in memory, and any thread may use it.
   *
   * @param from the group from which it went back
   */
  public record Kept(
      long from,
      Catalog then,
      int tenant,
      Rewind.Undone undone,
      TenantLine.Seen line,
      Guests.@Nullable Seen guests) {}

  private final Past past;
  private final Catalog now;
  private final Catalog then;
  private final ResourceName name;
  private final int tenant;
  private final Rewind rewind;
  private final TenantLine line;
  private final @Nullable Kept earlier;
  private Guests.@Nullable Seen guestsSeen;

  /**
   * @param name the tenant whose resources are wanted, or empty for only those that are in none
   * @param earlier of the same group and name
   */
  public WayBack(Past past, Catalog now, long group, String name, @Nullable Kept earlier) {
    this.past = past;
    this.now = now;
    this.name = ResourceName.ofTenant(name);
    this.earlier = earlier;
    rewind = new Rewind(now, past::hold);
    line = new TenantLine(name, now, past);
    long through = earlier == null ? group : earlier.from;
    past.read(now.position(), through, new Tenants(line, rewind::undo, () -> false));
    tenant = earlier == null ? rewind.tenantCalled(name) : earlier.tenant;
    if (tenant != Resource.NO_KEY) {
      past.read(now.position(), through, new Holdings(tenant, rewind));
    }
    if (earlier == null) {
      then = rewind.catalog(group, tenant, () -> past.hold(INDEXED_BYTES));
    } else {
      rewind.undo(earlier.undone);
      line.undo(earlier.line);
      then = earlier.then;
      past.hold((long) INDEXED_BYTES * then.resourcesOf(tenant).size());
    }
  }

  private record Holdings(int tenant, Rewind rewind) implements Past.Reader {
    @Override
    public boolean wants(int owner) {
      return owner == tenant;
    }

    @Override
    public void undo(Former former) {
      rewind.undo(former);
    }
  }

  /** Reads the tenants themselves, with the switches and external networks. */
  private record Tenants(TenantLine line, Consumer<Former> also, BooleanSupplier enough)
      implements Past.Reader {
    @Override
    public boolean wants(int owner) {
      return owner == Resource.SYSTEM_TENANT;
    }

    @Override
    public void undo(Former former) {
      also.accept(former);
      line.undo(former);
    }

    @Override
    public void groupUndone() {
      line.groupUndone();
    }

    @Override
    public void leap() {
      line.leap();
    }

    @Override
    public boolean hasEnough() {
      return enough.getAsBoolean();
    }
  }

  public Catalog now() {
    return now;
  }

  public Catalog then() {
    return then;
  }

  public Kept kept() {
    return new Kept(now.position().group(), then, tenant, rewind.undone(), line.seen(), guestsSeen);
  }

  /** How a port of the earlier state was when it was deleted, or null if it still exists. */
  public @Nullable Port lastOf(Port old) {
    Former deletion = rewind.lastOf(old);
    if (deletion != null && deletion.writer() == Former.Writer.UNSEEN) {
      throw Guests.unseen(then.nameOf(old));
    }
    return deletion == null ? null : (Port) deletion.resource();
  }

  /** How the tenant was last, if none has its name now. Reverts may have put it back meanwhile. */
  public Former lastOfTenant() {
    Former deletion = line.lastDeletion(kin());
    if (deletion == null) {
      throw Guests.unseen(name);
    }
    return deletion;
  }

  /**
   * The external networks that named it until that deletion, and still exist. Each has the names of
   * the tenants that it had then.
   */
  public SequencedMap<Resource, List<String>> lastNetworks() {
    SequencedMap<Resource, List<String>> networks = new LinkedHashMap<>();
    for (ExternalNetwork was : line.networksLeftBy(lastOfTenant().key())) {
      Resource network = now.find(Kind.EXTERNAL_NETWORK, was.key());
      if (network != null && network.name().equals(was.name())) {
        networks.put(
            network,
            Objects.requireNonNull(was.tenants()).stream()
                .flatMap(key -> Stream.ofNullable(rewind.nameOfTenant(key)))
                .toList());
      }
    }
    return networks;
  }

  /** Whether the tenant that has the name now is the earlier one, or of one origin by reverts. */
  public boolean isContinuedBy(Resource present) {
    return sharesOrigin(line.originOf(present.key()));
  }

  /** The keys of the earlier tenant, and of those that reverts have made since of one origin. */
  private Set<Integer> kin() {
    Set<Integer> kin = new HashSet<>(Set.of(tenant));
    line.heirs()
        .collect(Collectors.groupingBy(line::originOf))
        .forEach((origin, heirs) -> kin.addAll(sharesOrigin(origin) ? heirs : List.of()));
    return kin;
  }

  private boolean sharesOrigin(int origin) {
    if (origin == tenant) {
      return true;
    }
    Former parting = line.creationOf(origin);
    if (parting == null) {
      // It has come of a tenant that was deleted before the moment, as the earlier one may have.
      var before = new TenantLine(name.name(), then, past);
      BooleanSupplier traced = () -> before.creationOf(before.originOf(tenant)) != null;
      BooleanSupplier met = () -> before.originOf(origin) == before.originOf(tenant);
      readOn(new Tenants(before, _ -> {}, () -> met.getAsBoolean() || traced.getAsBoolean()));
      if (met.getAsBoolean()) {
        return true;
      }
      parting =
          line.hasLeapt() || before.hasLeapt() ? null : before.creationOf(before.originOf(tenant));
    }
    if (parting == null || parting.writer() == Former.Writer.UNSEEN) {
      throw Guests.unseen(name);
    }
    return false;
  }

  /** Reads from the earlier state back, for as far as this member can. */
  private void readOn(Past.Reader reader) {
    try {
      past.read(then.position(), 0, reader);
    } catch (Refusal refusal) {
      if (refusal.problem().code() != Code.GONE) {
        throw refusal;
      }
    }
  }

  /** Reads the past again, for the guests of the earlier state that their ports no longer have. */
  public Guests guests() {
    var guests = new Guests(now, past, kin()::contains);
    for (Resource old : then.all(tenant, Kind.PORT).toList()) {
      guests.seek(then.nameOf(old), ((Port) old).ifaceId());
      Former deletion = rewind.lastOf(old);
      if (deletion != null && deletion.resource() instanceof Port last) {
        guests.seek(then.nameOf(old), last.ifaceId());
      }
    }
    if (earlier != null && earlier.guests != null) {
      past.read(now.position(), earlier.from, guests);
      guests.undo(earlier.guests);
    } else {
      past.read(now.position(), then.position().group(), guests);
    }
    guestsSeen = guests.seen();
    return guests;
  }
}
