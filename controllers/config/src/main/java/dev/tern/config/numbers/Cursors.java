package dev.tern.config.numbers;

import dev.tern.config.table.SharedTable;
import dev.tern.config.table.SmallMap;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.SortedMap;
import java.util.TreeMap;

/** For each subnet, switch or tenant, where allocation stopped among its numbers. */
public final class Cursors {
  /** Each is one higher here, since a table takes 0 for nothing. */
  private SharedTable<Void> places = SharedTable.ofNumbers();

  private long edition = SharedTable.newEdition();

  public int getOrDefault(int scope, int otherwise) {
    long stored = places.number(scope);
    return stored == 0 ? otherwise : (int) (stored - 1);
  }

  /** For a {@code LookAhead}. */
  public long touch(int scope) {
    return places.touch(scope);
  }

  boolean isEmpty() {
    return places.size() == 0;
  }

  void put(int scope, int place) {
    places = places.withNumber(edition, scope, place + 1L);
  }

  public void putAll(SmallMap moved) {
    for (int i = 0; i < moved.size(); i++) {
      put((int) moved.key(i), moved.value(i));
    }
  }

  void remove(int scope) {
    places = places.withNumber(edition, scope, 0);
  }

  SortedMap<Integer, Integer> inOrder() {
    SortedMap<Integer, Integer> all = new TreeMap<>();
    places.forEachNumber((scope, stored) -> all.put((int) scope, (int) (stored - 1)));
    return all;
  }

  Cursors copy() {
    var copy = new Cursors();
    copy.places = places;
    edition = SharedTable.newEdition();
    return copy;
  }

  void write(ByteBuf out) {
    Wire.writeList(
        out,
        inOrder().entrySet(),
        (to, entry) -> to.writeInt(entry.getKey()).writeInt(entry.getValue()));
  }

  void read(ByteBuf in) {
    for (int count = Wire.readCount(in); count > 0; count--) {
      put(in.readInt(), in.readInt());
    }
  }
}
