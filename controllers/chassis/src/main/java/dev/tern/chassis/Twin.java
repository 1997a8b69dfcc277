package dev.tern.chassis;

import dev.tern.chassis.Lead.Flaw;
import dev.tern.confirm.LaggingSwitch;
import dev.tern.confirm.Progress;
import dev.tern.confirm.ReplicaView;
import dev.tern.confirm.ReportWriter;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.ProtocolException;
import dev.tern.node.Shard;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The shard's other replica, as this one hears it. On each tick the two trade the report that input
 * controllers get, how they {@link Cover} each switch, and their delays. From those this replica
 * judges whether it would do better, and so takes the {@link Lead}. Time is counted in ticks, so a
 * replica that was itself paused does not blame its twin.
 */
final class Twin {
  private static final int FORMAT = 4;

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
  }

  private final Shard shard;
  private final Int2ObjectMap<LaggingSwitch> lagging;
  private final Runnable afterClose;
  private final Int2ObjectMap<Cover> ownClaims = new Int2ObjectOpenHashMap<>();
  private final Lead lead;
  private final Past ownHeads = new Past();
  private final Past ownWholes = new Past();

  /** The group through which this replica has applied every part. */
  private long whole;

  private int bulkTicks = BULK_TICKS;
  private @Nullable Connection connection;
  private Flaw flaw = Flaw.ABSENT;
  private boolean behind;
  private long ownDelayNanos;
  private boolean ownSwamped;
  private int loadedTicks;

  // What has changed since it was last taken.
  private IntSet changedClaims = new IntOpenHashSet();
  private boolean allChanged;

  Twin(Shard shard, boolean first, Int2ObjectMap<LaggingSwitch> lagging, Runnable afterClose) {
    this.shard = shard;
    this.lagging = lagging;
    this.afterClose = afterClose;
    this.lead = new Lead(first);
  }

  LinkHandler newHandler() {
    return new Connection();
  }

  /** Whether this replica would do no better than the twin. */
  boolean fit() {
    return flaw == Flaw.NONE;
  }

  /** Whether the twin leaves to this replica every switch that it can serve. */
  boolean follows() {
    return flaw == Flaw.ABSENT || lead.ours();
  }

  Cover claim(int switchKey) {
    return flaw == Flaw.ABSENT || connection == null
        ? Cover.NONE
        : connection.claims.getOrDefault(switchKey, Cover.NONE);
  }

  /**
   * Whether this replica is purely a standby, with nothing to add to its twin's reports. Every wait
   * needs word from every shard, so a twin that misses a tick is spoken for long before a takeover.
   */
  boolean servesAll() {
    return fit()
        && ownClaims.isEmpty()
        && connection != null
        && connection.silentTicks <= 1
        && !connection.claims.isEmpty();
  }

  boolean findsDoubtful(int switchKey) {
    LaggingSwitch entry = connection == null ? null : connection.view.lagging(switchKey);
    return entry != null && entry.condition() != LaggingSwitch.Condition.SOUND;
  }

  boolean findsSpoiled(int switchKey) {
    LaggingSwitch entry = connection == null ? null : connection.view.lagging(switchKey);
    return entry != null && !entry.spoiled().isEmpty();
  }

  boolean findsLagging(int switchKey) {
    return connection != null && connection.view.lagging(switchKey) != null;
  }

  /**
   * The group through which the switch has confirmed, or 0. It is true even of an unfit twin.
   *
   * @param head the last group that this replica has computed
   */
  long confirmedThrough(long cluster, long head, int switchKey) {
    if (connection == null || !connection.view.holdsFor(cluster, head)) {
      return 0;
    }
    // The report's own frontier would not do when the replicas share the switches: each would wait
    // for the other's.
    return connection.claims.containsKey(switchKey) && !findsLagging(switchKey)
        ? connection.servedThrough
        : connection.view.confirmedThrough(switchKey);
  }

  /** Tells the twin, with the next report. */
  void tell(int switchKey, Cover own) {
    set(ownClaims, switchKey, own);
    if (connection != null) {
      connection.untold.add(switchKey);
    }
  }

  private static void set(Int2ObjectMap<Cover> claims, int switchKey, Cover claim) {
    var _ = claim == Cover.NONE ? claims.remove(switchKey) : claims.put(switchKey, claim);
  }

  void laggingChanged(int switchKey) {
    if (connection != null) {
      connection.writer.changed(switchKey);
    }
  }

  int ownServed() {
    return ownClaims.size();
  }

  /** Names each switch about which the twin's word may have changed since the last call. */
  void takeChanges(IntSet allSwitches, IntConsumer each) {
    if (allChanged || !changedClaims.isEmpty()) {
      (allChanged ? allSwitches : changedClaims).forEach(each);
      allChanged = false;
      changedClaims = new IntOpenHashSet();
    }
  }

  /**
   * Starts a tick.
   *
   * @param wholeThrough the group through which no part is held here
   */
  void judge(long cluster, long head, long wholeThrough, Pulse pulse) {
    whole = wholeThrough;
    ownDelayNanos = pulse.delayNanos();
    ownSwamped = pulse.swamped();
    int patience = pulse.twinTicks();
    long headBefore = Math.min(head, ownHeads.ago(patience));
    ownHeads.add(head);
    if (whole < head) {
      bulkTicks = Math.min(bulkTicks + 2, MOST_BULK_TICKS);
    } else if (connection != null && connection.whole >= headBefore) {
      bulkTicks = BULK_TICKS;
    }
    long wholeBefore = Math.min(whole, ownWholes.ago(bulkTicks));
    ownWholes.add(whole);

    boolean wasAbsent = flaw == Flaw.ABSENT;
    boolean led = lead.ours();
    Connection twin = connection;
    if (twin == null
        || ++twin.silentTicks > patience
        || (twin.view.cluster() != cluster && loadedTicks == LOADING_TICKS)) {
      flaw = Flaw.ABSENT;
      behind = false;
      lead.tick(flaw, true);
    } else {
      behind = twin.view.head() < headBefore || twin.whole < wholeBefore;
      boolean slow = !twin.swamped && pulse.beats(twin.delayNanos);
      // If each finds the other behind, it is only the word between them that is late.
      flaw = twin.findsUsBehind ? Flaw.NONE : behind ? Flaw.BEHIND : slow ? Flaw.SLOW : Flaw.NONE;
      lead.tick(flaw, !twin.findsUsBehind && pulse.matches(twin.delayNanos));
    }
    allChanged |= wasAbsent != (flaw == Flaw.ABSENT) || led != lead.ours();
  }

  /**
   * Ends a tick.
   *
   * @param servedThrough every switch that is served and not lagging has confirmed this group
   */
  void report(Progress progress, long servedThrough) {
    loadedTicks = progress.cluster() == 0 ? 0 : Math.min(loadedTicks + 1, LOADING_TICKS);
    if (connection != null) {
      connection.report(progress, servedThrough);
    }
  }

  private final class Connection implements LinkHandler {
    final ReplicaView view = new ReplicaView();

    @SuppressWarnings("NullAway.Init") // Both are set before this becomes the connection.
    ReportWriter writer;

    @SuppressWarnings("NullAway.Init")
    private Link link;

    final Int2ObjectMap<Cover> claims = new Int2ObjectOpenHashMap<>();
    IntSet untold = IntSet.of();
    long servedThrough;
    long whole;
    long delayNanos;
    boolean swamped;
    boolean findsUsBehind;
    int silentTicks;

    @Override
    public void opened(Link opened) {
      link = opened;
      Wire.send(
          link, HELLO, out -> out.writeInt(FORMAT).writeInt(shard.index()).writeInt(shard.count()));
    }

    void report(Progress progress, long ownServedThrough) {
      if (!link.writable()) {
        return;
      }
      ByteBuf out = writer.write(link.buffer(256), progress);
      link.send(Wire.frame(out, VERDICT, body -> writeVerdict(body, ownServedThrough)));
    }

    /** The claims come with the group that holds for them. */
    private void writeVerdict(ByteBuf out, long ownServedThrough) {
      out.writeLong(lead.term()).writeBoolean(lead.relieves());
      out.writeBoolean(behind).writeBoolean(ownSwamped).writeLong(ownDelayNanos);
      out.writeLong(ownServedThrough).writeLong(Twin.this.whole);
      if (!untold.isEmpty()) {
        untold.forEach(key -> ownClaims.getOrDefault(key, Cover.NONE).write(out.writeInt(key)));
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
      allChanged |= led != lead.ours();
      findsUsBehind = in.readBoolean();
      swamped = in.readBoolean();
      delayNanos = in.readLong();
      servedThrough = in.readLong();
      whole = in.readLong();
      while (in.isReadable()) {
        int key = in.readInt();
        set(claims, key, Cover.read(in));
        changedClaims.add(key);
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
      untold = new IntOpenHashSet(ownClaims.keySet());
      connection = this;
      allChanged = true;
    }

    @Override
    public void closed(String reason) {
      if (equals(connection)) {
        connection = null;
        flaw = Flaw.ABSENT;
        allChanged = true;
        afterClose.run();
      }
    }
  }
}
