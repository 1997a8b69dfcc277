package dev.tern.config;

import dev.tern.config.Problem.Code;
import dev.tern.config.Releases.Entry;
import dev.tern.node.Digests;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Keeps an ofport from passing to another tenant while its switch may still hold the old tenant's
 * rules for it.
 *
 * <p>Which number a port gets must follow from the accepted changes alone, and how far a switch has
 * got does not. So there are two tests. A released number <em>rests</em> for a fixed count of
 * changes, during which allocation passes over it. Until its switch has confirmed the release it is
 * also <em>unsettled</em>, which never alters a choice but refuses the change.
 */
final class ReleasedOfports {
  static final int RESTING_CHANGES = 20_000;
  private static final long OFPORT_BITS = 0xffff;

  record Release(int tenant, long group, long revision) {}

  private final RestingNumbers resting;
  private final Releases unsettled;

  ReleasedOfports() {
    this(new RestingNumbers(), new Releases());
  }

  private ReleasedOfports(RestingNumbers resting, Releases unsettled) {
    this.resting = resting;
    this.unsettled = unsettled;
  }

  void release(long slot, int tenant, long group, long revision) {
    Release release = new Release(tenant, group, revision);
    resting.add(slot, release);
    unsettled.add(slot, release);
  }

  /** Called after every accepted change. */
  void age(long revision) {
    resting.age(revision);
  }

  boolean resting(long slot, int taker) {
    Release release = resting.get(slot);
    return release != null && release.tenant != taker;
  }

  boolean unsettled(long slot, int taker) {
    Release release = unsettled.get(slot);
    return release != null && release.tenant != taker;
  }

  void checkSettled(long slot, int taker) {
    Release release = unsettled.get(slot);
    if (release != null && release.tenant != taker) {
      throw new Refusal(
              Code.UNSETTLED,
              "another tenant had "
                  + (slot & OFPORT_BITS)
                  + " until group "
                  + release.group
                  + ", which the switch has not confirmed yet; retry, or choose another number")
          .in(PortSchema.OFPORT);
    }
  }

  void settle(long group, LongStream laggingDatapaths) {
    LongSet lagging = LongOpenHashSet.toSet(laggingDatapaths.map(datapath -> slot(datapath, 0)));
    for (Entry entry : unsettled.all()) {
      if (entry.release().group <= group && !lagging.contains(entry.slot() & ~OFPORT_BITS)) {
        unsettled.remove(entry.slot());
      }
    }
  }

  /**
   * The datapath has a new key from this group on. Reports leave out the old key's lag from then,
   * so only the new key's confirmation of this group shows that the old rules are gone.
   *
   * @return the tenants that have left the datapath, as far as it has not confirmed that
   */
  IntStream registeredAgain(long datapathId, long group) {
    IntStream.Builder tenants = IntStream.builder();
    long datapath = slot(datapathId, 0);
    for (Entry entry : unsettled.all()) {
      if ((entry.slot() & ~OFPORT_BITS) == datapath) {
        var again = new Release(entry.release().tenant, group, entry.release().revision);
        unsettled.replace(new Entry(entry.slot(), again, entry.order()));
        tenants.add(entry.release().tenant);
      }
    }
    return tenants.build();
  }

  /** The tenants that have left each datapath unconfirmed, by the datapath's slot 0. */
  Map<Long, Set<Integer>> departures() {
    Map<Long, Set<Integer>> left = new HashMap<>();
    for (Entry entry : unsettled.all()) {
      left.computeIfAbsent(entry.slot() & ~OFPORT_BITS, _ -> new HashSet<>())
          .add(entry.release().tenant);
    }
    return left;
  }

  /**
   * The slot 0 of each datapath that one of the tenants has left, from the group on, unconfirmed.
   */
  LongSet leftBy(Set<Integer> tenants, long group) {
    return LongOpenHashSet.toSet(
        unsettled.all().stream()
            .filter(
                entry -> entry.release().group >= group && tenants.contains(entry.release().tenant))
            .mapToLong(entry -> entry.slot() & ~OFPORT_BITS));
  }

  boolean awaitsSettling() {
    return !unsettled.isEmpty();
  }

  ReleasedOfports copy() {
    return new ReleasedOfports(resting.copy(), unsettled.copy());
  }

  void write(ByteBuf out) {
    for (var releases : List.of(resting.inOrder(), unsettled.inOrder())) {
      Wire.writeList(
          out,
          releases,
          (to, entry) ->
              to.writeLong(entry.slot())
                  .writeInt(entry.release().tenant)
                  .writeLong(entry.release().group)
                  .writeLong(entry.release().revision));
    }
  }

  void read(ByteBuf in) {
    for (int count = Wire.readCount(in); count > 0; count--) {
      resting.add(in.readLong(), readRelease(in));
    }
    for (int count = Wire.readCount(in); count > 0; count--) {
      unsettled.add(in.readLong(), readRelease(in));
    }
  }

  private static Release readRelease(ByteBuf in) {
    return new Release(in.readInt(), in.readLong(), in.readLong());
  }

  /**
   * Names a port number on a datapath. It is the datapath that holds the old rules, also when it is
   * registered again under a new key; 48 bits of a hash stand for its id.
   */
  static long slot(long datapathId, int ofport) {
    return Digests.HASH.hashLongToLong(datapathId) << Short.SIZE | ofport;
  }
}
