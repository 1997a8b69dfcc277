package dev.tern.config.change;

import dev.tern.config.store.Store;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import dev.tern.node.ArrayBuf;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Folds changes into one record for each resource. One that came and went leaves none. */
public final class NetEffect implements Transaction.Effects {
  private static final int NONE = -1;

  private final List<@Nullable ConfigRecord> records;
  private final List<byte @Nullable []> bytes;
  private final Long2IntOpenHashMap places;
  private final BitSet created = new BitSet();

  /** It makes room for what so many changes usually do. */
  public NetEffect(int changes) {
    int likely = changes + changes / 2;
    records = new ArrayList<>(likely);
    bytes = new ArrayList<>(likely);
    places = new Long2IntOpenHashMap(likely);
    places.defaultReturnValue(NONE);
  }

  @Override
  public void saved(Resource resource, byte @Nullable [] encoded, boolean isNew) {
    int place = placeOf(resource);
    bytes.set(place, encoded);
    records.set(place, new ConfigRecord.Put(resource));
    if (isNew) {
      created.set(place);
    }
  }

  @Override
  public void deleted(Resource resource) {
    int place = placeOf(resource);
    bytes.set(place, null);
    if (created.get(place)) {
      records.set(place, null);
      places.remove(Store.id(resource));
    } else {
      records.set(
          place, new ConfigRecord.Delete(resource.kind(), resource.tenant(), resource.key()));
    }
  }

  private int placeOf(Resource resource) {
    int place = places.putIfAbsent(Store.id(resource), records.size());
    if (place != NONE) {
      return place;
    }
    records.add(null);
    bytes.add(null);
    return records.size() - 1;
  }

  /** Each of the {@link #records} as bytes. */
  public List<byte[]> encoded() {
    List<byte[]> encoded = new ArrayList<>(records.size());
    ArrayBuf scratch = ArrayBuf.empty(16);
    for (int place = 0; place < records.size(); place++) {
      byte[] known = bytes.get(place);
      if (known != null) {
        encoded.add(known);
      } else if (records.get(place) != null) {
        Objects.requireNonNull(records.get(place)).writeTo(scratch.clear());
        encoded.add(scratch.toBytes());
      }
    }
    return encoded;
  }

  public List<ConfigRecord> records() {
    List<ConfigRecord> left = new ArrayList<>(records.size());
    for (ConfigRecord record : records) {
      if (record != null) {
        left.add(record);
      }
    }
    return left;
  }
}
