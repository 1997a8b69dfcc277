package dev.tern.confirm.report;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.report.LaggingSwitch.Sight;
import dev.tern.node.ProtocolException;
import dev.tern.node.Shard;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one chassis replica has reported on one link. Whatever it calls confirmed is a fact that a
 * switch proved, so an old view is late but never wrong, and views can be combined freely. That
 * holds after each frame: a switch stops lagging only in the frame whose progress covers it.
 */
public final class ReplicaView {
  /** One second of an input controller's ticks. A replica reports ten times as often. */
  public static final int SILENT_TICKS = 100;

  public static final int NO_SWITCH = -1;

  private final IntConsumer mentionChanged;
  private final IntConsumer switchChanged;
  private final IntConsumer sightChanged;
  private final Int2LongMap inFlight = new Int2LongOpenHashMap();
  private final Int2ObjectMap<LaggingSwitch> lagging = new Int2ObjectLinkedOpenHashMap<>();

  /** The lagging switches that lack a tenant's changes. */
  private final Int2ObjectMap<IntSet> laggingByTenant = new Int2ObjectOpenHashMap<>(1);

  private BlindSwitches blind = new BlindSwitches(Departures.UNKNOWN);

  // How many lagging switches first lack each group.
  private final NavigableMap<Long, Integer> liveLacking = new TreeMap<>();
  private final NavigableMap<Long, Integer> deletedLacking = new TreeMap<>();

  /** Its tenants in flight are only those of the last frame. */
  private Progress progress = Progress.COLD;

  private long promptFrontier;
  private long anyThrough;
  private int silentTicks;

  /** The replica loaded this group, or an earlier one. */
  private long loadedBy;

  public ReplicaView() {
    this(_ -> {}, _ -> {}, _ -> {});
  }

  /**
   * @param mentionChanged told of a tenant for which {@link #mentions} may have changed
   * @param switchChanged told of each switch whose entry has changed
   * @param sightChanged told of each switch for which {@link #sight} has changed
   */
  public ReplicaView(
      IntConsumer mentionChanged, IntConsumer switchChanged, IntConsumer sightChanged) {
    this.sightChanged = sightChanged;
    this.mentionChanged = mentionChanged;
    this.switchChanged = switchChanged;
  }

  /** Takes one of the frames that a {@link ReportWriter} wrote. A bad one changes nothing. */
  public void read(int type, ByteBuf body) {
    silentTicks = 0;
    if (type == Frames.LAGGING) {
      LaggingSwitch entry = LaggingSwitch.read(body);
      replace(entry.key(), entry);
      return;
    }
    if (type != Frames.PROGRESS_CHANGE) {
      throw new ProtocolException("unknown frame type " + type);
    }
    List<Integer> recovered = new ArrayList<>(0);
    Progress news = Progress.read(body, recovered);
    List<Integer> done = Wire.readList(body, Wire::readVarInt);
    long frontier = news.head() - Wire.readVarLong(body);
    take(news.withEnd(body), done, frontier);
    recovered.forEach(switchKey -> replace(switchKey, null));
  }

  private void take(Progress news, List<Integer> done, long frontier) {
    loadedBy = news.cluster() == progress.cluster() ? loadedBy : news.forgotAt();
    progress = news;
    promptFrontier = frontier;
    for (Int2LongMap.Entry entry : Int2LongMaps.fastIterable(news.inFlight())) {
      int before = inFlight.size();
      inFlight.put(entry.getIntKey(), entry.getLongValue());
      if (inFlight.size() > before) {
        mentionChanged.accept(entry.getIntKey());
      }
    }
    for (int tenant : done) {
      inFlight.remove(tenant);
      mentionChanged.accept(tenant);
    }
  }

  private void replace(int switchKey, @Nullable LaggingSwitch entry) {
    LaggingSwitch old = entry == null ? lagging.remove(switchKey) : lagging.put(switchKey, entry);
    if (old == null
        || entry == null
        || entry.deleted()
        || old.deleted()
        || !old.lacks().equals(entry.lacks())) {
      reindex(switchKey, old, entry);
    }
    switchChanged.accept(switchKey);
    if (Sight.of(old) != Sight.of(entry)) {
      sightChanged.accept(switchKey);
    }
  }

  private void reindex(int switchKey, @Nullable LaggingSwitch old, @Nullable LaggingSwitch entry) {
    IntSet tenants = tally(entry, 1);
    IntSet former = tally(old, -1);
    for (var each = tenants.iterator(); each.hasNext(); ) {
      int tenant = each.nextInt();
      if (!former.remove(tenant)) {
        laggingByTenant.computeIfAbsent(tenant, _ -> new IntOpenHashSet(1)).add(switchKey);
        mentionChanged.accept(tenant);
      }
    }
    for (var each = former.iterator(); each.hasNext(); ) {
      int tenant = each.nextInt();
      IntSet keys = laggingByTenant.get(tenant);
      if (keys.remove(switchKey) && keys.isEmpty()) {
        laggingByTenant.remove(tenant);
        mentionChanged.accept(tenant);
      }
    }
    if (entry != null && lackingAnything().contains(switchKey)) {
      blind.add(entry);
    }
  }

  public Sight sight(int switchKey) {
    return Sight.of(lagging.get(switchKey));
  }

  /** Counts an entry in or out, and returns the tenants that it names. */
  private IntSet tally(@Nullable LaggingSwitch entry, int change) {
    if (entry == null) {
      return new IntOpenHashSet(0);
    }
    var tenants = new IntOpenHashSet(entry.lacks().size());
    for (UnconfirmedRange lack : entry.lacks()) {
      tenants.add(lack.tenant());
      if (lack.tenant() == UnconfirmedRange.ANY_TENANT) {
        anyThrough = Math.max(anyThrough, lack.through());
      }
    }
    if (!(entry.deleted() && entry.gone())) {
      (entry.deleted() ? deletedLacking : liveLacking)
          .merge(entry.firstLacking(), change, (was, by) -> was + by == 0 ? null : was + by);
    }
    return tenants;
  }

  /** Whether the tenant is in flight, or named by a lagging switch. */
  public boolean mentions(int tenant) {
    return inFlight.containsKey(tenant) || laggingByTenant.containsKey(tenant);
  }

  public IntStream mentioned() {
    return IntStream.concat(inFlight.keySet().intStream(), laggingByTenant.keySet().intStream());
  }

  /** No {@link UnconfirmedRange#ANY_TENANT} has reached past this group. */
  public long anyThrough() {
    return anyThrough;
  }

  public IntSet lackingAnything() {
    return laggingByTenant.getOrDefault(UnconfirmedRange.ANY_TENANT, IntSet.of());
  }

  /** Only its groups and hashes are whole. */
  public Progress progress() {
    return progress;
  }

  public long forgotAt() {
    return progress.forgotAt();
  }

  /** The cluster whose groups the replica has loaded, or 0. */
  public long cluster() {
    return progress.cluster();
  }

  /**
   * Whether the replica's word holds for a reader that has come as far as this group. A report is
   * silent about a dropped switch, which a reader from before the drop would take as confirming it.
   */
  public boolean holdsFor(long cluster, long group) {
    return cluster != 0 && cluster == cluster() && progress.forgotAt() <= group;
  }

  public void tick() {
    silentTicks = Math.min(silentTicks + 1, SILENT_TICKS);
  }

  /** Whether the view tells how things are now, and not only what was once confirmed. */
  public boolean fresh() {
    return silentTicks < SILENT_TICKS;
  }

  /** Whether it has missed no more than a few reports. */
  public boolean prompt() {
    return silentTicks < SILENT_TICKS / 3;
  }

  public long head() {
    return progress.head();
  }

  public long written() {
    return progress.written();
  }

  /** Whether {@link #written} waits for switches that it has not taken over since it loaded. */
  public boolean starting() {
    return progress.written() < loadedBy;
  }

  public @Nullable LaggingSwitch lagging(int switchKey) {
    return lagging.get(switchKey);
  }

  public Collection<LaggingSwitch> lagging() {
    return lagging.values();
  }

  /** The group through which one switch has confirmed every update. */
  public long confirmedThrough(int switchKey) {
    LaggingSwitch entry = lagging.get(switchKey);
    // A switch that is listed only for its trouble has any new update counted in flight, as if
    // prompt.
    return entry == null || entry.lacks().isEmpty()
        ? promptFrontier
        : Math.min(head(), entry.firstLacking() - 1);
  }

  public long promptFrontier() {
    return promptFrontier;
  }

  /** The group through which every switch has confirmed every update. */
  public long frontier() {
    return before(deletedLacking, liveFrontier());
  }

  /** The same, leaving out deleted switches that lag. */
  public long liveFrontier() {
    return before(liveLacking, promptFrontier);
  }

  private static long before(NavigableMap<Long, Integer> lacking, long limit) {
    return lacking.isEmpty() ? limit : Math.min(limit, lacking.firstKey() - 1);
  }

  /** What is unconfirmed through the group, leaving out the switches that are listed already. */
  public OverdueWork arrears(Shard shard, long due, IntSet listed) {
    var tenants = new Int2LongOpenHashMap(0);
    if (promptFrontier < due) {
      for (Int2LongMap.Entry entry : Int2LongMaps.fastIterable(inFlight)) {
        if (entry.getLongValue() <= due) {
          tenants.put(entry.getIntKey(), entry.getLongValue());
        }
      }
    }
    var switches = new Int2LongOpenHashMap(0);
    for (LaggingSwitch entry : lagging.values()) {
      if (!listed.contains(entry.key()) && entry.firstLacking() <= due) {
        switches.put(entry.key(), entry.firstLacking());
      }
    }
    return new OverdueWork(shard, tenants, switches);
  }

  /** Whether the replica calls the switch's table wrong. */
  public boolean accuses(int switchKey) {
    LaggingSwitch entry = lagging.get(switchKey);
    return entry != null && !entry.spoiled().isEmpty();
  }

  public boolean findsGone(int switchKey) {
    LaggingSwitch entry = lagging.get(switchKey);
    return entry != null && entry.gone();
  }

  /** Whether the replica drives the switch, or sees nothing amiss with it. */
  public boolean attends(int switchKey) {
    LaggingSwitch entry = lagging.get(switchKey);
    return entry == null || entry.driven();
  }

  /** Whether one switch of the shard has the change. */
  public boolean vouchesFor(int switchKey, AwaitedChange change, Departures departures) {
    return promptSwitchesHave(change) && !holdsUp(switchKey, change, departures);
  }

  /** Whether the switch is listed as lacking the change. */
  public boolean holdsUp(int switchKey, AwaitedChange change, Departures departures) {
    LaggingSwitch entry = lagging.get(switchKey);
    return entry != null && entry.holdsUp(change, departures);
  }

  public boolean promptSwitchesHave(AwaitedChange change) {
    return Progress.promptSwitchesHave(change, head(), promptFrontier, inFlight);
  }

  /** Whether the frame says that the replica has let go of what it had loaded. */
  public boolean forgetsWith(int type, ByteBuf body) {
    return type != Frames.LAGGING
        && body.isReadable(Long.BYTES)
        && body.getLong(body.readerIndex()) != cluster();
  }

  /** What it has said so far, for a reader whose log has reached the group. */
  public ReportSnapshot reportSnapshot(Shard shard, long group) {
    return new ReportSnapshot(
        shard,
        Math.min(head(), group),
        Math.min(promptFrontier, group),
        new Int2LongOpenHashMap(inFlight),
        new Int2ObjectOpenHashMap<>(lagging));
  }

  /** The first lagging switch that the change must wait for and that passes the test. */
  public int firstHoldingUp(AwaitedChange change, Departures departures, IntPredicate test) {
    return firstNamed(
        change, departures, key -> holdsUp(key, change, departures) && test.test(key));
  }

  /** Tests the lagging switches that may have to do with the change, some of them twice. */
  private int firstNamed(AwaitedChange change, Departures departures, IntPredicate test) {
    for (int tenant : change.tenants()) {
      int key = first(laggingByTenant.getOrDefault(tenant, IntSet.of()), test);
      if (key != NO_SWITCH) {
        return key;
      }
    }
    for (int key : change.switches()) {
      if (lagging.containsKey(key) && test.test(key)) {
        return key;
      }
    }
    return change.reachesBackTo(anyThrough) ? firstBlind(change, departures, test) : NO_SWITCH;
  }

  /** Whether they tell who has left each switch that may lack anything. */
  public boolean knows(Departures departures) {
    index(departures);
    return first(blind.leftBy(UnconfirmedRange.ANY_TENANT), lackingAnything()::contains)
        == NO_SWITCH;
  }

  @SuppressWarnings("ReferenceEquality") // To compare them would cost as much as the index.
  private void index(Departures departures) {
    if (blind.departures != departures) {
      blind = new BlindSwitches(departures);
      lackingAnything().forEach(key -> blind.add(lagging.get(key)));
    }
  }

  private int firstBlind(AwaitedChange change, Departures departures, IntPredicate test) {
    index(departures);
    for (int tenant : change.tenants()) {
      boolean all = tenant == AwaitedChange.SYSTEM_TENANT;
      int key = first(all ? lackingAnything() : blind.leftBy(tenant), test);
      if (key != NO_SWITCH) {
        return key;
      }
    }
    return first(blind.leftBy(UnconfirmedRange.ANY_TENANT), test);
  }

  private static int first(IntSet among, IntPredicate test) {
    for (var keys = among.iterator(); keys.hasNext(); ) {
      int key = keys.nextInt();
      if (test.test(key)) {
        return key;
      }
    }
    return NO_SWITCH;
  }
}
