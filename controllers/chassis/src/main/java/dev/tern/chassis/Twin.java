package dev.tern.chassis;

import dev.tern.chassis.ShardLead.Flaw;
import dev.tern.chassis.drive.TwinSwitchState;
import dev.tern.chassis.drive.TwinWord;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.Progress;
import dev.tern.confirm.report.ReplicaView;
import dev.tern.confirm.report.ReportWriter;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.ProtocolException;
import dev.tern.node.Shard;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The shard's other replica, as this one hears it. On each tick the two trade the report that input
 * controllers get, how they {@link TwinSwitchState} each switch, and their delays. From those this
 * replica judges whether it would do better, and so takes the {@link ShardLead}. Time is counted in
 * ticks, so a replica that was itself paused does not blame its twin.
 */
final class Twin {
  private static final int FORMAT = 6;

  // Frame types, beside those of a report.
  private static final int HELLO = 64;
  private static final int VERDICT = 65;

  /**
   * How far apart two healthy replicas may finish a large part. Short of CPU they drift further, so
   * the twin also gets twice what the part took here, up to {@link #MOST_BULK_TICKS} in all.
   */
  private static final int BULK_TICKS = 100;

  private static final int MOST_BULK_TICKS = 300;

  /** A twin that loads this soon after this replica is not counted absent. */
  private static final int LOADING_TICKS = 4;

  private static final int NEAR_MISS_TICKS = 7;

  /** While no groups come, a report says that so many may be left out after it. */
  private static final int RESTING_TICKS = 4;

  /** A group that this replica had reached, at each of the last ticks. */
  private static final class Past {
    private final long[] groups = new long[MOST_BULK_TICKS];
    private int oldest;

    void add(long group) {
      groups[oldest] = group;
      oldest = (oldest + 1) % groups.length;
    }

    long ago(int ticks) {
      return groups[Math.floorMod(oldest - Math.min(ticks, groups.length), groups.length)];
    }

    /** For how many ticks it has been past the group, up to so many. */
    int ticksPast(long group, int most) {
      int ticks = 0;
      while (ticks < most && ago(ticks + 1) > group) {
        ticks++;
      }
      return ticks;
    }
  }

  private final Shard shard;

  /** This replica's entries, as the twin hears them. */
  private final Int2ObjectMap<LaggingSwitch> lagging = new Int2ObjectLinkedOpenHashMap<>();

  /** Run when the drivers should hear of the twin without waiting for a tick. */
  private final Runnable afterNews;

  private final Covers own = new Covers();
  private final ShardLead lead;
  private final Past ownHeads = new Past();
  private final Past ownWholes = new Past();

  /** By how many ticks the twin has been silent or behind, and then caught up by itself. */
  private final PeakQuartile lateness = new PeakQuartile();

  private int lateTicks;
  private boolean gaveUp;
  private int switchTicks;

  private int bulkTicks = BULK_TICKS;
  private @Nullable Connection connection;
  private Flaw flaw = Flaw.ABSENT;
  private boolean behind;
  private boolean first;
  private boolean yields;
  private long ownDelayNanos;
  private boolean ownSwamped;
  private int loadedTicks;
  private boolean idle;

  // What has changed since it was last taken.
  private IntSet changedSwitches = new IntOpenHashSet();
  private boolean allChanged;

  Twin(Shard shard, boolean first, Runnable afterNews) {
    this.shard = shard;
    this.afterNews = afterNews;
    this.first = first;
    this.lead = new ShardLead(first);
  }

  LinkHandler newHandler() {
    return new Connection();
  }

  /** Takes the role that a map gives this replica. */
  void place(boolean asFirst, boolean leaves) {
    first = asFirst;
    yields = leaves;
  }

  /** Call before the links to another twin. The two must differ in which terms they lead. */
  void expectAnother(boolean evenTerms) {
    lead.takeTerms(evenTerms);
  }

  /** Whether this replica is the shard's first. */
  boolean first() {
    return first;
  }

  /** Whether the twin has said how it stands. */
  boolean heard() {
    return connection != null && connection.judged;
  }

  boolean drives() {
    return connection != null && connection.covers.driven > 0;
  }

  /** Whether this replica is to leave, and has no switch that a twin could take from it. */
  boolean yielded() {
    return yields && (own.driven == 0 || flaw == Flaw.ABSENT);
  }

  /**
   * False if the twin is absent, or has switches that this replica should take at once. That a
   * standby is late changes nothing, and under jitter it often is.
   */
  boolean fit() {
    return flaw == Flaw.NONE || (flaw != Flaw.ABSENT && !(lead.ours() && drives()));
  }

  /** Whether the twin leaves to this replica every switch that it can serve. */
  boolean follows() {
    return flaw == Flaw.ABSENT || lead.ours();
  }

  /** Whether the twin has computed a later group of the cluster. */
  boolean passed(long cluster, long group) {
    return connection != null
        && connection.view.cluster() == cluster
        && connection.view.head() > group;
  }

  TwinSwitchState cover(int switchKey) {
    return connection == null ? TwinSwitchState.NONE : connection.covers.of(switchKey);
  }

  /** The twin's entry for the switch, if it lists it as lagging. */
  @Nullable LaggingSwitch entry(int switchKey) {
    return connection == null ? null : connection.view.lagging(switchKey);
  }

  /** For a replica that has computed every switch at least this far. */
  TwinWord word(long cluster, long whole) {
    Connection twin = connection;
    boolean holds = twin != null && twin.view.holdsFor(cluster, whole);
    return new TwinWord(
        flaw == Flaw.ABSENT,
        follows(),
        fit(),
        switchTicks,
        twin != null && holds ? twin.view.head() : 0,
        twin != null && holds ? twin.view.promptFrontier() : 0,
        twin != null && holds ? twin.drivenThrough : 0);
  }

  /**
   * Whether this replica is purely a standby, with nothing to add to its twin's reports. Every wait
   * needs word from every shard, so a twin that misses a tick is spoken for long before a takeover.
   */
  boolean servesAll() {
    return fit()
        && own.driven == 0
        && connection != null
        && connection.silentTicks <= 1
        && connection.covers.driven > 0;
  }

  /** Tells the twin, with the next report. */
  void tell(int switchKey, TwinSwitchState cover) {
    own.set(switchKey, cover);
    if (connection != null) {
      connection.untold.add(switchKey);
    }
  }

  void coverNothing() {
    for (int switchKey : own.byKey.keySet().toIntArray()) {
      tell(switchKey, TwinSwitchState.NONE);
    }
  }

  /** Spares a busy twin the echo of its own findings, which this replica repeats as a standby. */
  void laggingChanged(int switchKey, @Nullable LaggingSwitch entry) {
    boolean told = entry != null && (entry.driven() || !entry.lacks().isEmpty() || !entry.busy());
    LaggingSwitch before = told ? lagging.put(switchKey, entry) : lagging.remove(switchKey);
    if (connection != null && (told || before != null)) {
      connection.writer.changed(switchKey);
      connection.reportsToSkip = 0;
    }
  }

  /** The switches that this replica drives, less those that a leading twin has taken from it. */
  int ownDriven() {
    if (follows() || own.driven == 0) {
      return own.driven;
    }
    return (int)
        own.byKey
            .keySet()
            .intStream()
            .filter(key -> own.of(key).drives() && !cover(key).serves())
            .count();
  }

  /** Names each switch about which the twin's word may have changed since the last call. */
  void takeChanges(IntSet allSwitches, IntConsumer each) {
    if (allChanged || !changedSwitches.isEmpty()) {
      (allChanged ? allSwitches : changedSwitches).forEach(each);
      allChanged = false;
      changedSwitches = new IntOpenHashSet();
    }
  }

  /**
   * Starts a tick.
   *
   * @param whole the group through which no part is held here
   */
  void judge(long cluster, long head, long whole, NodeSpeed nodeSpeed) {
    idle = nodeSpeed.idle();
    if (connection != null && connection.view.head() < head) {
      connection.silentTicks = Math.max(0, connection.silentTicks);
    }
    ownDelayNanos = nodeSpeed.delayNanos();
    ownSwamped = nodeSpeed.swamped();
    int patience = nodeSpeed.twinTicks(lateness);
    switchTicks = nodeSpeed.switchTicks(lateness.often());
    noteLateness(patience);
    long headBefore = Math.min(head, ownHeads.ago(patience));
    ownHeads.add(head);
    if (whole < head) {
      bulkTicks = Math.min(bulkTicks + 2, MOST_BULK_TICKS);
    } else if (connection != null && connection.whole >= headBefore) {
      bulkTicks = BULK_TICKS;
    }
    long wholeBefore = Math.min(whole, ownWholes.ago(bulkTicks));
    ownWholes.add(whole);

    Connection twin = connection;
    if (twin == null
        || ++twin.silentTicks > patience
        || (twin.view.cluster() != cluster && loadedTicks == LOADING_TICKS)) {
      flaw = Flaw.ABSENT;
      behind = false;
      lead.tick(flaw, first);
    } else {
      behind = twin.view.head() < headBefore || twin.whole < wholeBefore;
      boolean slow = !yields && !twin.swamped && nodeSpeed.beats(twin.delayNanos);
      // If each finds the other behind, it is only the word between them that is late.
      flaw = twin.findsUsBehind ? Flaw.NONE : behind ? Flaw.BEHIND : slow ? Flaw.SLOW : Flaw.NONE;
      boolean entitled =
          twin.yields || (first && !twin.first && nodeSpeed.matches(twin.delayNanos));
      lead.tick(flaw, entitled && !yields && !twin.findsUsBehind);
    }
  }

  /**
   * Delays that pass are jitter, and lengthen the patience. So does one that only just ran it out.
   * A longer one is an outage.
   */
  private void noteLateness(int patience) {
    int late =
        connection == null
            ? NodeSpeed.MOST_PATIENCE_TICKS
            : Math.max(
                connection.silentTicks,
                ownHeads.ticksPast(connection.view.head(), NodeSpeed.MOST_PATIENCE_TICKS));
    if (late < lateTicks) {
      lateness.add(gaveUp ? 0 : lateTicks);
      gaveUp &= late > patience / 2;
    }
    gaveUp |= late >= Math.min(patience + NEAR_MISS_TICKS, NodeSpeed.MOST_PATIENCE_TICKS);
    lateTicks = late;
    lateness.tick();
  }

  /**
   * Tells the twin how things stand.
   *
   * @param whole the group through which the drivers have every update
   * @param drivenThrough every switch that is driven and not lagging has confirmed this group
   */
  void report(Progress progress, long whole, long drivenThrough) {
    loadedTicks = progress.cluster() == 0 ? 0 : Math.min(loadedTicks + 1, LOADING_TICKS);
    if (connection != null) {
      connection.report(progress, whole, drivenThrough);
    }
  }

  /** What one replica says of each switch. */
  private static final class Covers {
    final Int2ObjectMap<TwinSwitchState> byKey = new Int2ObjectOpenHashMap<>();
    int driven;

    TwinSwitchState of(int switchKey) {
      return byKey.getOrDefault(switchKey, TwinSwitchState.NONE);
    }

    void set(int switchKey, TwinSwitchState cover) {
      driven += (cover.drives() ? 1 : 0) - (of(switchKey).drives() ? 1 : 0);
      var _ =
          cover.equals(TwinSwitchState.NONE)
              ? byKey.remove(switchKey)
              : byKey.put(switchKey, cover);
    }
  }

  private final class Connection implements LinkHandler {
    final ReplicaView view = new ReplicaView(_ -> {}, key -> changedSwitches.add(key), _ -> {});

    @SuppressWarnings("NullAway.Init") // Both are set before this becomes the connection.
    ReportWriter writer;

    @SuppressWarnings("NullAway.Init")
    private Link link;

    final Covers covers = new Covers();
    IntSet untold = IntSet.of();
    long drivenThrough;
    long whole;
    long delayNanos;
    boolean swamped;
    boolean findsUsBehind;
    boolean yields;
    boolean first;
    boolean judged;

    /** Negative while the twin rests. */
    int silentTicks;

    int reportsToSkip;
    private long termTold;

    @Override
    public void opened(Link opened) {
      link = opened;
      Wire.send(
          link, HELLO, out -> out.writeInt(FORMAT).writeInt(shard.index()).writeInt(shard.count()));
    }

    void report(Progress progress, long ownWhole, long ownDrivenThrough) {
      boolean rests =
          idle && progress.cluster() != 0 && untold.isEmpty() && lead.term() == termTold;
      if (!link.writable() || (rests && reportsToSkip-- > 0)) {
        return;
      }
      reportsToSkip = rests ? RESTING_TICKS : 0;
      termTold = lead.term();
      ByteBuf out = writer.write(link.buffer(256), progress);
      link.send(Wire.frame(out, VERDICT, body -> writeVerdict(body, ownWhole, ownDrivenThrough)));
    }

    /** The covers come with the group that holds for them. */
    private void writeVerdict(ByteBuf out, long ownWhole, long ownDrivenThrough) {
      out.writeLong(lead.term()).writeBoolean(lead.relieves());
      out.writeBoolean(Twin.this.first).writeBoolean(Twin.this.yields);
      out.writeBoolean(behind).writeBoolean(ownSwamped).writeLong(ownDelayNanos);
      out.writeLong(ownDrivenThrough).writeLong(ownWhole).writeByte(reportsToSkip);
      if (!untold.isEmpty()) {
        untold.forEach(key -> own.of(key).write(out.writeInt(key)));
        untold = new IntOpenHashSet();
      }
    }

    @Override
    public void frame(ByteBuf frame) {
      int type = frame.readByte();
      if ((type == HELLO) == equals(connection)) {
        throw new ProtocolException("a link starts with one hello");
      }
      silentTicks = 0;
      switch (type) {
        case HELLO -> hello(frame);
        case VERDICT -> readVerdict(frame);
        default -> view.read(type, frame);
      }
    }

    private void readVerdict(ByteBuf in) {
      boolean led = lead.ours();
      lead.heard(in.readLong(), in.readBoolean());
      judged = true;
      first = in.readBoolean();
      yields = in.readBoolean();
      findsUsBehind = in.readBoolean();
      swamped = in.readBoolean();
      delayNanos = in.readLong();
      drivenThrough = in.readLong();
      whole = in.readLong();
      silentTicks = -in.readUnsignedByte();
      boolean news = in.isReadable() || led != lead.ours();
      while (in.isReadable()) {
        int key = in.readInt();
        covers.set(key, TwinSwitchState.read(in));
        changedSwitches.add(key);
      }
      if (news) {
        afterNews.run();
      }
    }

    private void hello(ByteBuf frame) {
      if (frame.readInt() != FORMAT || !shard.equals(new Shard(frame.readInt(), frame.readInt()))) {
        throw new ProtocolException("it is not shard " + shard + " in format " + FORMAT);
      }
      if (connection != null) {
        connection.link.close("the twin has dialed again");
      }
      writer = new ReportWriter(lagging);
      untold = new IntOpenHashSet(own.byKey.keySet());
      connection = this;
      allChanged = true;
    }

    @Override
    public void closed(String reason) {
      if (equals(connection)) {
        connection = null;
        flaw = Flaw.ABSENT;
        allChanged = true;
        afterNews.run();
      }
    }
  }
}
