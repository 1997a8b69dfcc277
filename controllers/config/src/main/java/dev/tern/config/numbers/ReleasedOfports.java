package dev.tern.config.numbers;

import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.table.SharedTable;
import dev.tern.node.Digests;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an ofport from passing to another tenant while its switch may still hold the old tenant's
 * rules for it. Seats are kept in the same way. From {@link FeatureLevel#REGION} on, an ofport
 * counts only if rules have gone by it, as those of release 0.2.0 did.
 *
 * <p>Which number a port gets must follow from the accepted changes alone, and how far a switch has
 * got does not. So there are two tests. A released number <em>rests</em> for a fixed count of
 * changes, during which allocation passes over it. Until its switch has confirmed the release it is
 * also <em>unsettled</em>, which never alters a choice but refuses the change.
 */
public final class ReleasedOfports {
  /** For seats, which are only given out in a ring; and for ofports below feature level 5. */
  public static final int SHORT_REST = 20_000;

  /** A port takes its ofport along. At 100,000 changes a second this is eight settling periods. */
  static final int LONG_REST = 200_000;

  /** One change may release thousands. Past this many, the oldest rest no longer. */
  static final int MOST_RESTING = 2 * LONG_REST;

  private static final long OFPORT_BITS = 0xffff;

  /**
   * Past this many held releases they are folded. Each settling goes through those that are not.
   */
  static final int MOST_HELD = 10_000;

  record Release(long slot, int tenant, long group, long revision) {}

  /** A release that settling has passed over, or whose group was raised. */
  private record Held(Release release, long place) {}

  private final Releases releases;

  /** Those up to this revision have rested. */
  private long rested;

  /** Those before this place are settled, unless they are {@link #held}. */
  private long settledUntil = 1;

  /** By slot. It is empty while all switches keep up. */
  private SharedTable<Held> held = SharedTable.ofObjects();

  /** A slot's release counts here unless it has a later one that is unsettled. */
  public final FoldedReleases folded;

  private long edition = SharedTable.newEdition();

  ReleasedOfports() {
    releases = new Releases();
    folded = new FoldedReleases();
  }

  private ReleasedOfports(ReleasedOfports other) {
    releases = other.releases.copy();
    rested = other.rested;
    settledUntil = other.settledUntil;
    held = other.held;
    folded = other.folded.copy();
  }

  /** For how many changes an ofport rests at this level. */
  public static int rest(int level) {
    return Feature.LONG_OFPORT_REST.at(level) ? LONG_REST : SHORT_REST;
  }

  public static int mostResting(int level) {
    return Feature.FOLDED_RELEASES.at(level) ? MOST_RESTING : Integer.MAX_VALUE;
  }

  public void release(long slot, int tenant, long group, long revision) {
    releases.add(slot, tenant, group, revision);
    if (held(slot) != null) {
      held = held.with(edition, slot, null);
    }
  }

  /** Called after every accepted change. */
  public void age(long revision, int rest, int mostResting) {
    rested = releases.endRest(Math.max(rested, revision - rest), mostResting);
    releases.expire(settledUntil, rested);
  }

  /** How many releases take up memory. */
  long stored() {
    return releases.end() - releases.start();
  }

  /** The revisions that a new history skips are no changes, so they give no rest. */
  public void skip(long revisions) {
    releases.shift(revisions);
    rested += revisions;
  }

  /** For a {@code LookAhead}. */
  public long touch(long slot) {
    return releases.touch(slot);
  }

  public boolean resting(long slot, int taker) {
    long place = releases.last(slot);
    Release release = place == Releases.NONE ? null : releases.release(place);
    return release != null && release.revision > rested && release.tenant != taker;
  }

  public boolean unsettled(long slot, int taker) {
    Release release = unsettled(slot);
    return release != null && release.tenant != taker;
  }

  private @Nullable Release unsettled(long slot) {
    Held found = held(slot);
    if (found != null) {
      return found.release;
    }
    long place = releases.last(slot);
    return place < settledUntil ? folded.find(slot) : releases.release(place);
  }

  private @Nullable Held held(long slot) {
    return held.size() == 0 ? null : held.get(slot);
  }

  /** Oldest first, but for the folded ones. */
  private List<Held> unsettled() {
    List<Held> all = new ArrayList<>();
    forEachUnsettled(all::add);
    all.sort(Comparator.comparingLong(Held::place));
    return all;
  }

  private void forEachUnsettled(Consumer<Held> action) {
    held.forEach(action);
    releases.forEach(
        settledUntil,
        (release, place) -> {
          if (held(release.slot) == null) {
            action.accept(new Held(release, place));
          }
        });
  }

  /** It may pass on a slot twice. */
  void forEachUnsettledSlot(LongConsumer action) {
    forEachUnsettled(each -> action.accept(each.release.slot));
    folded.forEachSlot(action);
  }

  public void checkSettled(long slot, int taker, int switchKey) {
    Release release = unsettled(slot);
    if (release != null && release.tenant != taker) {
      throw new Refusal(
              Code.UNSETTLED,
              "another tenant had "
                  + numberOf(slot)
                  + " until group "
                  + release.group
                  + ", which the switch has not confirmed yet; retry, or choose another number")
          .awaiting(switchKey)
          .in(PortSchema.OFPORT);
    }
  }

  /** Takes how far each lagging datapath has confirmed. All others have confirmed the group. */
  public void settle(long group, Map<Long, Long> laggingDatapaths, int level) {
    Long2LongMap lagging = new Long2LongOpenHashMap();
    laggingDatapaths.forEach((id, through) -> lagging.put(slot(id, 0), (long) through));
    for (; settledUntil < releases.end() && releases.group(settledUntil) <= group; settledUntil++) {
      long slot = releases.slot(settledUntil);
      if (lagging.containsKey(datapathOf(slot))
          && releases.last(slot) == settledUntil
          && held(slot) == null) {
        hold(releases.release(settledUntil), settledUntil);
      }
    }
    folded.settle(group, lagging);
    List<Held> all = new ArrayList<>();
    held.forEach(all::add);
    List<Release> passedOver = new ArrayList<>();
    for (Held each : all) {
      if (each.release.group <= group
          && each.release.group > lagging.getOrDefault(datapathOf(each.release.slot), group)) {
        passedOver.add(each.release);
      } else if (each.release.group <= group) {
        held = held.with(edition, each.release.slot, null);
      }
    }
    // Every member counts the same here. One that has loaded an image holds later releases too.
    if (passedOver.size() > MOST_HELD && Feature.FOLDED_RELEASES.at(level)) {
      folded.add(passedOver);
      passedOver.forEach(release -> held = held.with(edition, release.slot, null));
    }
  }

  private void hold(Release release, long place) {
    held = held.with(edition, release.slot, new Held(release, place));
  }

  /**
   * The datapaths have new keys from this group on. Reports leave out an old key's lag from then,
   * so only the new key's confirmation of this group shows that the old rules are gone.
   */
  public void registeredAgain(LongStream datapathIds, long group) {
    LongSet datapaths = slotsOf(datapathIds);
    datapaths.forEach((long datapath) -> folded.registeredAgain(datapath, group));
    for (Held each : unsettled()) {
      Release release = each.release;
      if (datapaths.contains(datapathOf(release.slot))) {
        hold(new Release(release.slot, release.tenant, group, release.revision), each.place);
      }
    }
  }

  /** The tenants that have left each of the datapaths, unconfirmed, by its slot 0. */
  public static Map<Long, IntSet> departures(LongStream datapathIds, List<ReleasedOfports> tables) {
    Map<Long, IntSet> left = new HashMap<>();
    slotsOf(datapathIds).forEach((long datapath) -> left.put(datapath, new IntOpenHashSet()));
    for (ReleasedOfports table : tables) {
      left.forEach(
          (datapath, tenants) -> tenants.addAll(IntList.of(table.folded.tenantsOf(datapath))));
      table.forEachUnsettled(
          each -> {
            IntSet tenants = left.get(datapathOf(each.release.slot));
            if (tenants != null) {
              tenants.add(each.release.tenant);
            }
          });
    }
    return left;
  }

  /**
   * Adds the slot 0 of each datapath that a tenant may have left from the group on, unconfirmed.
   */
  public void addLeftBy(long group, Set<Integer> tenants, LongSet datapaths) {
    folded.forEachLeftBy(group, tenants, datapaths::add);
    held.forEach(
        each -> {
          if (each.release.group >= group && tenants.contains(each.release.tenant)) {
            datapaths.add(datapathOf(each.release.slot));
          }
        });
    // A deleted tenant may have left 100,000 of these, so the look-ups come last.
    for (long at = releases.end() - 1; at >= settledUntil && releases.group(at) >= group; at--) {
      long slot = releases.slot(at);
      if (tenants.contains(releases.tenant(at))
          && releases.last(slot) == at
          && held(slot) == null) {
        datapaths.add(datapathOf(slot));
      }
    }
  }

  boolean awaitsSettling() {
    return settledUntil < releases.end() || held.size() > 0 || !folded.isEmpty();
  }

  /** For reading only. */
  public ReleasedOfports copy() {
    edition = SharedTable.newEdition();
    return new ReleasedOfports(this);
  }

  /** Writes those that rest, and then those that are unsettled and not folded. */
  void write(ByteBuf out) {
    List<Release> resting = new ArrayList<>();
    releases.forEach(releases.start(), (release, _) -> resting.add(release));
    resting.removeIf(release -> release.revision <= rested);
    for (var list : List.of(resting, unsettled().stream().map(Held::release).toList())) {
      Wire.writeList(
          out,
          list,
          (to, it) ->
              to.writeLong(it.slot).writeInt(it.tenant).writeLong(it.group).writeLong(it.revision));
    }
  }

  void read(ByteBuf in) {
    for (int count = Wire.readCount(in); count > 0; count--) {
      releases.add(in.readLong(), in.readInt(), in.readLong(), in.readLong());
    }
    settledUntil = releases.end();
    for (int count = Wire.readCount(in); count > 0; count--) {
      hold(new Release(in.readLong(), in.readInt(), in.readLong(), in.readLong()), -count);
    }
  }

  /**
   * Names a port number on a datapath. It is the datapath that holds the old rules, also when it is
   * registered again under a new key; 48 bits of a hash stand for its id.
   */
  public static long slot(long datapathId, int ofport) {
    return Digests.HASH.hashLongToLong(datapathId) << Short.SIZE | ofport;
  }

  /** The slot 0 of the slot's datapath. */
  static long datapathOf(long slot) {
    return slot & ~OFPORT_BITS;
  }

  static int numberOf(long slot) {
    return (int) (slot & OFPORT_BITS);
  }

  private static LongSet slotsOf(LongStream datapathIds) {
    return LongOpenHashSet.toSet(datapathIds.map(id -> slot(id, 0)));
  }
}
