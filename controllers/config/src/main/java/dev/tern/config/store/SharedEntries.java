package dev.tern.config.store;

import dev.tern.config.schema.Claim;
import dev.tern.config.schema.Unique;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What many resources have in the indexes that span tenants, to enter or take out at once. */
final class SharedEntries {
  /** Pairs of an id and its tenant. */
  private final LongArrayList keys = new LongArrayList();

  /** Pairs of a referrer and what it refers to. */
  private final LongArrayList references = new LongArrayList();

  /** Each is a {@link Unique#index}, a scope, a value and an owner. */
  private final LongArrayList onSwitches = new LongArrayList();

  private final LongArrayList elsewhere = new LongArrayList();

  /** Each writes to another index, so they may run side by side. */
  static List<Consumer<SharedEntries>> writers(Store store, boolean present) {
    return List.of(
        it -> it.writeKeys(store, present),
        it -> hold(it.onSwitches, store, present),
        it -> hold(it.elsewhere, store, present),
        it -> it.writeReferences(store, present));
  }

  void key(long id, int tenant) {
    keys.add(id);
    keys.add(tenant);
  }

  /** Returns false, and leaves it out, if the claim is within a tenant. */
  boolean claim(long owner, Claim claim) {
    if (claim.unique().valueInTenant != null) {
      return false;
    }
    LongArrayList list = claim.unique().onSwitch ? onSwitches : elsewhere;
    list.add(claim.unique().index);
    list.add(claim.scope());
    list.add(claim.value());
    return list.add(owner);
  }

  /** The same for a reference. */
  boolean refer(long from, Kind kind, int key) {
    return !kind.inTenant() && references.add(from) && references.add(Store.id(kind, key));
  }

  private void writeKeys(Store store, boolean present) {
    for (int i = 0; i < keys.size(); i += 2) {
      store.key(keys.getLong(i), (int) keys.getLong(i + 1), present);
    }
  }

  private void writeReferences(Store store, boolean present) {
    for (int i = 0; i < references.size(); i += 2) {
      store.refer(references.getLong(i), references.getLong(i + 1), present);
    }
  }

  private static void hold(LongArrayList claims, Store store, boolean present) {
    for (int i = 0; i < claims.size(); i += 4) {
      Unique unique = Unique.all().get((int) claims.getLong(i));
      store.hold(
          unique.claim((int) claims.getLong(i + 1), claims.getLong(i + 2)),
          present ? claims.getLong(i + 3) : Resource.NO_KEY);
    }
  }
}
