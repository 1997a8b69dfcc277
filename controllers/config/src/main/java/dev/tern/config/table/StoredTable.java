package dev.tern.config.table;

import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Numbers by number, as a section of the image from {@link FeatureLevel#MENDED} on. 0 stands for
 * none.
 */
public final class StoredTable implements Section {
  private SharedTable<Void> numbers = SharedTable.ofNumbers();
  private long edition = SharedTable.newEdition();

  public long get(long key) {
    return numbers.number(key);
  }

  public void set(long key, long value) {
    numbers = numbers.withNumber(edition, key, value);
  }

  public boolean isEmpty() {
    return numbers.size() == 0;
  }

  public StoredTable copy() {
    var copy = new StoredTable();
    copy.numbers = numbers;
    edition = SharedTable.newEdition();
    return copy;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    SharedTable<Void> frozen = copy().numbers;
    return List.of(
        out -> {
          Map<Long, Long> sorted = new TreeMap<>();
          frozen.forEachNumber(sorted::put);
          Wire.writeList(
              out,
              sorted.entrySet(),
              (to, each) -> to.writeLong(each.getKey()).writeLong(each.getValue()));
        });
  }

  @Override
  public void read(ByteBuf in) {
    for (int left = Wire.readCount(in); left > 0; left--) {
      set(in.readLong(), in.readLong());
    }
  }
}
