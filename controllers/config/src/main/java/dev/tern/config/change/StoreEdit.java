package dev.tern.config.change;

import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.SubnetSchema;
import dev.tern.config.schema.Written;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Notes;
import dev.tern.config.store.Store;
import dev.tern.config.store.TenantRemoval;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one change does to the store. It takes every drafted resource out and puts the new ones in,
 * so that each is checked against the end state. {@link #rollBack} restores the store exactly.
 */
final class StoreEdit {
  final List<Resource> removed = new ArrayList<>(2);
  final List<Resource> added = new ArrayList<>(2);

  private final Store store;
  private final Access access;
  private final Drafts drafts;
  private final PortAllocator ports;
  private final @Nullable SeatAllocator seatAllocator;
  private final Revisions revisions;
  private @Nullable SubnetMove carried;
  private long filtersPlaced;
  private boolean writing;

  StoreEdit(
      Store store,
      Access access,
      Drafts drafts,
      PortAllocator ports,
      @Nullable SeatAllocator seatAllocator,
      Revisions revisions) {
    this.store = store;
    this.access = access;
    this.drafts = drafts;
    this.ports = ports;
    this.seatAllocator = seatAllocator;
    this.revisions = revisions;
  }

  /** Whether the store is halfway through a write, which {@link #rollBack} cannot undo. */
  boolean isHalfway() {
    return writing;
  }

  /** Takes out what is drafted, and moves the ports that a subnet carries. */
  void takeOut() {
    emptyTenants();
    for (Kind kind = drafts.lastKind(); kind != null; kind = drafts.kindBefore(kind)) {
      takeOut(drafts.of(kind));
    }
    carried = drafts.subnetMove();
    if (carried != null) {
      writing = true;
      carried.apply();
      writing = false;
    }
  }

  /** Puts in what is live, and refuses the change if anything refers to what is gone. */
  void putIn(Resolver resolver) {
    for (Kind kind = drafts.firstKind(); kind != null; kind = drafts.kindAfter(kind)) {
      putIn(kind, resolver);
    }
    for (Draft draft : drafts.all()) {
      checkUnreferenced(draft);
    }
  }

  void settleRevisions() {
    for (Resource revised : revisions.settle(drafts.all())) {
      writing = true;
      store.swap(revised);
      writing = false;
    }
  }

  /** Nothing may be rolled back after this. */
  void saveNotes() {
    writing = true;
    Notes.save(drafts.all(), store);
  }

  void rollBack() {
    added.reversed().forEach(store::remove);
    if (carried != null) {
      carried.undo();
    }
    removed.reversed().forEach(store::add);
  }

  /** A cascade has drafted all that its tenant owns. */
  private void emptyTenants() {
    for (Draft tenant : drafts.of(Kind.TENANT)) {
      if (tenant.before != null && tenant.savedDependants != null) {
        writing = true;
        TenantRemoval.remove(store, tenant.before.key(), tenant.savedDependants);
        tenant.savedDependants.forEach(draft -> draft.cleared = true);
        writing = false;
      }
    }
  }

  private void takeOut(List<Draft> ofKind) {
    for (int i = 0; i < ofKind.size(); i++) {
      Draft draft = ofKind.get(i);
      if (draft.before != null) {
        writing = true;
        if (!draft.cleared) {
          store.remove(draft.before);
        }
        writing = false;
        removed.add(draft.before);
      }
    }
  }

  private void putIn(Kind kind, Resolver resolver) {
    if (kind == Kind.PORT) {
      ports.allocate(drafts.of(kind), resolver);
    } else if (kind == Kind.LOAD_BALANCER) {
      Balancers.prepare(drafts.of(kind), resolver);
    }
    // What the change left alone goes first, so that a clash is laid to an operation that made it.
    putIn(drafts.of(kind), false, resolver);
    putIn(drafts.of(kind), true, resolver);
  }

  private void putIn(List<Draft> ofKind, boolean written, Resolver resolver) {
    for (int i = 0; i < ofKind.size(); i++) {
      Draft draft = ofKind.get(i);
      if (draft.live && (draft.writtenBy >= 0) == written) {
        putIn(draft, resolver);
      }
    }
  }

  private void putIn(Draft draft, Resolver resolver) {
    try {
      Schema<?> schema = Schema.of(draft.name.kind());
      Written written = resolver.resolve(draft);
      Resource resource = schema.build(written);
      if (seatAllocator != null && resource instanceof Port port) {
        resource =
            seatAllocator.migrate(
                draft, seatAllocator.seat(draft, port, revisions.next()), resolver);
      }
      resource = revisions.unlessSame(draft, resource);
      List<Claim> claims = store.claimsOf(resource);
      for (int i = 0; i < claims.size(); i++) {
        Claim claim = claims.get(i);
        Resource owner = store.owner(claim);
        if (owner != null) {
          String holder =
              access.isOperator()
                      || owner.tenant() == access.key()
                      || owner instanceof ExternalNetwork
                  ? ((owner instanceof Subnet || owner instanceof ExternalNetwork)
                              && claim.unique() != SubnetSchema.PREFIXES
                          ? "the gateway of "
                          : "")
                      + nameOf(owner)
                  : "another tenant";
          throw new Refusal(Code.CONFLICT, claim + " is taken by " + holder)
              .in(schema.fieldOf(claim));
        }
      }
      schema.check(resource, written);
      long filtersBefore = store.placedFilters(resource.tenant());
      writing = true;
      draft.encoded = store.add(resource, claims);
      writing = false;
      added.add(resource);
      filtersPlaced += store.placedFilters(resource.tenant()) - filtersBefore;
      SizeCheck.checkFiltersPlaced(filtersPlaced);
      draft.after = resource;
    } catch (Refusal refusal) {
      throw draft.blame(refusal);
    }
  }

  private void checkUnreferenced(Draft draft) {
    if (draft.replaced && draft.before != null) {
      Optional<Resource> referrer = store.firstReferrer(draft.before);
      if (referrer.isPresent()) {
        throw Resolver.inUse(draft, nameOf(referrer.get()));
      }
    }
  }

  /** Works also for a resource whose tenant the change has taken out of the store. */
  private ResourceName nameOf(Resource resource) {
    for (Draft tenant : drafts.of(Kind.TENANT)) {
      if (tenant.before != null
          && tenant.before.key() == resource.tenant()
          && resource.kind().inTenant()) {
        return new ResourceName(resource.kind(), tenant.name.name(), resource.name());
      }
    }
    return store.nameOf(resource);
  }
}
