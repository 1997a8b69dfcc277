package dev.tern.config.change;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Field;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.NetworkSchema;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.SubnetSchema;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.node.Feature;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;

/**
 * The outside addresses that a change's drafts have or ask for, since some of them are not yet in
 * the store. Below level 10, one counts on every external network.
 */
final class SpokenFor {
  private static final int EVERYWHERE = -1;

  private final Store store;
  private final Drafts drafts;
  private final boolean byNetwork;
  private final LongSet addresses = new LongOpenHashSet();

  /** The change's tenants and external networks must be in the store. */
  SpokenFor(Store store, Drafts drafts, int level) {
    this.store = store;
    this.drafts = drafts;
    this.byNetwork = Feature.SEGMENT_OWNERS.at(level);
    for (Draft draft : drafts.all()) {
      Kind kind = draft.name.kind();
      if (Feature.PROVIDER_NETWORKS.at(level) && (kind == Kind.PORT || kind == Kind.SUBNET)) {
        add(draft, kind == Kind.PORT ? PortSchema.IP : SubnetSchema.GATEWAY_IP);
      }
      for (Schema.Allocated address :
          Schema.of(kind).allocatedFrom(Allocation.Pool.OUTSIDE_ADDRESSES)) {
        if (draft.live && draft.fields().get(address.scope()) != null) {
          add(draft, address.field());
        }
      }
      if (draft.avoided != null && (byNetwork || kind != Kind.PORT)) {
        draft.avoided.forEach(ip -> add(EVERYWHERE, ip));
      }
    }
  }

  private void add(Draft draft, Field<?> address) {
    if (draft.live && draft.fields().get(address) instanceof Integer ip) {
      add(byNetwork ? externalNetworkOf(store, drafts, draft) : EVERYWHERE, ip);
    }
  }

  void add(int network, int ip) {
    addresses.add(place(byNetwork ? network : EVERYWHERE, ip));
  }

  boolean has(ExternalNetwork network, int ip) {
    return addresses.contains(place(network.key(), ip))
        || addresses.contains(place(EVERYWHERE, ip));
  }

  private static long place(int network, int ip) {
    return (long) network << Integer.SIZE | Integer.toUnsignedLong(ip);
  }

  /** The key of the one on which the draft will have its address, or {@link Resource#NO_KEY}. */
  static int externalNetworkOf(Store store, Drafts drafts, Draft draft) {
    Field<String> reference =
        switch (draft.name.kind()) {
          case PORT -> PortSchema.SUBNET;
          case SUBNET -> SubnetSchema.NETWORK;
          case NETWORK -> NetworkSchema.EXTERNAL_NETWORK;
          default ->
              Schema.of(draft.name.kind())
                  .allocatedFrom(Allocation.Pool.OUTSIDE_ADDRESSES)
                  .getFirst()
                  .scope();
        };
    String called = draft.live ? draft.fields().get(reference) : null;
    if (called == null) {
      return Resource.NO_KEY;
    }
    ResourceName name = draft.name.referent(Objects.requireNonNull(reference.target), called);
    if (name.kind() == Kind.EXTERNAL_NETWORK) {
      return store.keyOf(name);
    }
    Draft parent = drafts.find(name);
    if (parent != null) {
      return externalNetworkOf(store, drafts, parent);
    }
    ExternalNetwork outside =
        store.segmentUnder(
            store.find(name) instanceof Subnet subnet ? subnet.network() : store.keyOf(name));
    return outside == null ? Resource.NO_KEY : outside.key();
  }
}
