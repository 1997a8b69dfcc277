package dev.tern.config;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;

/** Folds changes into one record for each resource. One that came and went leaves none. */
final class NetEffect implements Transaction.Effects {
  private final Long2ObjectLinkedOpenHashMap<ConfigRecord> records =
      new Long2ObjectLinkedOpenHashMap<>(2);
  private final LongOpenHashSet created = new LongOpenHashSet(2);

  @Override
  public void saved(Resource resource, boolean isNew) {
    records.put(Store.id(resource), new ConfigRecord.Put(resource));
    if (isNew) {
      created.add(Store.id(resource));
    }
  }

  @Override
  public void deleted(Resource resource) {
    long id = Store.id(resource);
    if (created.remove(id)) {
      records.remove(id);
    } else {
      records.put(id, new ConfigRecord.Delete(resource.kind(), resource.tenant(), resource.key()));
    }
  }

  List<ConfigRecord> records() {
    return List.copyOf(records.values());
  }
}
