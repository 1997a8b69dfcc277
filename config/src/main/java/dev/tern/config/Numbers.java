package dev.tern.config;

import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.TreeMap;

/**
 * What allocation remembers beyond the resources: where it stopped, and what may not be reused yet.
 */
final class Numbers {
  private static final int LAST_VNI = (1 << 24) - 1;

  /** By subnet, the offset of the address last given out. */
  final Int2IntOpenHashMap lastOffsets;

  /** By switch. */
  final Int2IntOpenHashMap lastOfports;

  final ReleasedOfports ofports;
  final Seats seats;
  private final List<KeySpace> spaces;

  Numbers() {
    this(
        new Int2IntOpenHashMap(),
        new Int2IntOpenHashMap(),
        new ReleasedOfports(),
        new Seats(),
        List.of(wide(), wide(), new KeySpace(LAST_VNI), wide(), wide(), wide()));
  }

  private Numbers(
      Int2IntOpenHashMap lastOffsets,
      Int2IntOpenHashMap lastOfports,
      ReleasedOfports ofports,
      Seats seats,
      List<KeySpace> spaces) {
    this.lastOffsets = lastOffsets;
    this.lastOfports = lastOfports;
    this.ofports = ofports;
    this.seats = seats;
    this.spaces = spaces;
  }

  KeySpace keys(Kind kind) {
    return spaces.get(
        switch (kind) {
          case SWITCH -> 0;
          case TENANT -> 1;
          case NETWORK, ROUTER -> 2;
          case SUBNET -> 3;
          case SECURITY_GROUP -> 4;
          case PORT -> 5;
        });
  }

  /** Notes that a resource is gone. */
  void release(Resource deleted, long group) {
    keys(deleted.kind()).release(deleted.key(), group);
    if (deleted instanceof Subnet) {
      lastOffsets.remove(deleted.key());
    } else if (deleted instanceof Switch) {
      lastOfports.remove(deleted.key());
      seats.last.remove(deleted.key());
    }
  }

  /**
   * Moves away from the numbers that an earlier cluster's switches and VMs may still hold: tunnel
   * keys, the port keys that MACs are made of, and seats.
   */
  void startApart(Identities identities, boolean restored) {
    for (Kind kind : List.of(Kind.NETWORK, Kind.PORT)) {
      KeySpace space = keys(kind);
      int scope = -1 - Store.index(kind);
      space.advanceTo(
          restored
              ? identities.farFrom(space.last(), scope, space.most())
              : identities.draw(scope, space.most() / 2));
    }
    seats.afterRestore(identities);
  }

  void settleKeys(long group) {
    spaces.forEach(space -> space.settle(group));
  }

  boolean awaitsSettling() {
    return ofports.awaitsSettling()
        || seats.released.awaitsSettling()
        || spaces.stream().anyMatch(KeySpace::awaitsSettling);
  }

  Numbers copy() {
    return new Numbers(
        lastOffsets.clone(),
        lastOfports.clone(),
        ofports.copy(),
        seats.copy(),
        spaces.stream().map(KeySpace::copy).toList());
  }

  /** The seats are written apart, since they came with a later format. */
  void write(ByteBuf out) {
    for (Int2IntOpenHashMap cursors : List.of(lastOffsets, lastOfports)) {
      Wire.writeList(
          out,
          new TreeMap<>(cursors).entrySet(),
          (to, entry) -> to.writeInt(entry.getKey()).writeInt(entry.getValue()));
    }
    ofports.write(out);
    spaces.forEach(space -> space.write(out));
  }

  void read(ByteBuf in) {
    for (Int2IntOpenHashMap cursors : List.of(lastOffsets, lastOfports)) {
      for (int count = Wire.readCount(in); count > 0; count--) {
        cursors.put(in.readInt(), in.readInt());
      }
    }
    ofports.read(in);
    spaces.forEach(space -> space.read(in));
  }

  private static KeySpace wide() {
    return new KeySpace(Integer.MAX_VALUE);
  }
}
