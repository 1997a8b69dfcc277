package dev.tern.config.change;

import dev.tern.node.ArrayBuf;
import dev.tern.config.store.Store;
import dev.tern.config.table.SmallMap;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Folds changes into one record for each resource. One that came and went leaves none. */
public final class NetEffect implements Transaction.Effects {
  private static final int NONE = -1;

  private final List<@Nullable ConfigRecord> records = new ArrayList<>();
  private final List<byte @Nullable []> bytes = new ArrayList<>();
  private final SmallMap places = new SmallMap();
  private final BitSet created = new BitSet();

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
      places.put(Store.id(resource), NONE);
    } else {
      records.set(
          place, new ConfigRecord.Delete(resource.kind(), resource.tenant(), resource.key()));
    }
  }

  private int placeOf(Resource resource) {
    long id = Store.id(resource);
    int place = places.getOrDefault(id, NONE);
    if (place != NONE) {
      return place;
    }
    places.put(id, records.size());
    records.add(null);
    bytes.add(null);
    return records.size() - 1;
  }

  /** Each of the {@link #records} as bytes. */
  public List<byte[]> encoded() {
    List<byte[]> encoded = new ArrayList<>(records.size());
    ArrayBuf scratch = ArrayBuf.empty(16);
    for (int place = 0; place < records.size(); place++) {
      ConfigRecord record = records.get(place);
      byte[] known = bytes.get(place);
      if (known != null) {
        encoded.add(known);
      } else if (record != null) {
        record.writeTo(scratch.clear());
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
