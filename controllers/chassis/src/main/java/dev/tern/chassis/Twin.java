package dev.tern.chassis;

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
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The shard's other replica, as this one hears it. On each tick the two trade the report that input
 * controllers get, and say which switches they are serving. The twin is <em>fit</em> while it is
 * heard and keeps up with the groups and their large parts; only then does its claim to a switch
 * count. Time is counted in ticks, so a replica that was itself paused does not blame its twin.
 */
final class Twin {
  private static final int FORMAT = 3;

  // Frame types, beside those of a report.
  private static final int HELLO = 64;
  private static final int SERVING = 65;
  private static final int VERDICT = 66;

  /**
   * How far apart two healthy replicas may finish a large part. Short of CPU they drift further, so
   * the twin also gets twice what the part took here, up to {@link #MOST_BULK_TICKS} in all.
   */
  private static final int BULK_TICKS = 100;

  private static final int MOST_BULK_TICKS = 300;

  /** A group that this replica had reached, at each of the last ticks. */
  private static final class Past {
    private final long[] groups;
    private int oldest;

    Past(int ticks) {
      groups = new long[ticks];
    }

    /** Notes this tick's, and returns the oldest. */
    long shift(long group) {
      long before = Math.min(group, groups[oldest]);
      groups[oldest] = group;
      oldest = (oldest + 1) % groups.length;
      return before;
    }

    long ago(int ticks) {
      return groups[Math.floorMod(oldest - ticks, groups.length)];
    }
  }

  private final Shard shard;
  private final Int2ObjectMap<LaggingSwitch> lagging;
  private final Runnable afterClose;
  private final IntSet served = new IntOpenHashSet();

  private final int takeoverTicks;
  private final Past ownHeads;
  private final Past ownWholes = new Past(MOST_BULK_TICKS);

  /** The group through which this replica has applied every part. */
  private long whole;

  private int bulkTicks = BULK_TICKS;
  private @Nullable Connection connection;
  private boolean fit;

  // What has changed since it was last taken.
  private IntSet changedClaims = new IntOpenHashSet();
  private boolean allChanged;

  Twin(Shard shard, Pace pace, Int2ObjectMap<LaggingSwitch> lagging, Runnable afterClose) {
    this.shard = shard;
    this.lagging = lagging;
    this.afterClose = afterClose;
    this.takeoverTicks = pace.takeoverTicks();
    this.ownHeads = new Past(takeoverTicks);
  }

  LinkHandler newHandler() {
    return new Connection();
  }

  boolean fit() {
    return fit;
  }

  boolean serves(int switchKey) {
    return fit && connection != null && connection.serving.contains(switchKey);
  }

  /**
   * Whether this replica is purely a standby, with nothing to add to its twin's reports. Every wait
   * needs word from every shard, so a twin that misses a tick is spoken for long before a takeover.
   */
  boolean servesAll() {
    return fit
        && served.isEmpty()
        && connection != null
        && connection.silentTicks <= 1
        && !connection.serving.isEmpty();
  }

  boolean findsUsFit() {
    return connection != null && connection.findsUsFit;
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
    return connection.serving.contains(switchKey) && !findsLagging(switchKey)
        ? connection.servedThrough
        : connection.view.confirmedThrough(switchKey);
  }

  /** Tells the twin, with the next report, whether this replica serves the switch. */
  void serving(int switchKey, boolean serving) {
    if ((serving ? served.add(switchKey) : served.remove(switchKey)) && connection != null) {
      connection.servingSent = false;
    }
  }

  void laggingChanged(int switchKey) {
    if (connection != null) {
      connection.writer.changed(switchKey);
    }
  }

  int ownServed() {
    return served.size();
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
  void judge(long cluster, long head, long wholeThrough) {
    whole = wholeThrough;
    long headBefore = ownHeads.shift(head);
    if (whole < head) {
      bulkTicks = Math.min(bulkTicks + 2, MOST_BULK_TICKS);
    } else if (connection != null && connection.whole >= headBefore) {
      bulkTicks = BULK_TICKS;
    }
    long wholeBefore = Math.min(whole, ownWholes.ago(bulkTicks));
    var _ = ownWholes.shift(whole);
    boolean wasFit = fit;
    fit =
        connection != null
            && ++connection.silentTicks <= takeoverTicks
            && connection.view.cluster() == cluster
            && connection.view.head() >= headBefore
            && connection.whole >= wholeBefore;
    allChanged |= fit != wasFit;
  }

  /**
   * Ends a tick.
   *
   * @param servedThrough every switch that is served and not lagging has confirmed this group
   */
  void report(Progress progress, long servedThrough) {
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

    IntSet serving = IntSet.of();
    long servedThrough;
    long whole;

    /** Takes effect with the verdict that follows it, which has the matching group. */
    private @Nullable IntSet nextServing;

    boolean servingSent;
    boolean findsUsFit;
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
      if (!servingSent) {
        servingSent = true;
        Wire.frame(
            out,
            SERVING,
            body -> Wire.writeList(body, served, (to, key) -> Wire.writeVarLong(to, key)));
      }
      link.send(
          Wire.frame(
              out,
              VERDICT,
              body ->
                  body.writeBoolean(fit).writeLong(ownServedThrough).writeLong(Twin.this.whole)));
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
        case SERVING -> nextServing = new IntOpenHashSet(Wire.readList(frame, Wire::readVarInt));
        case VERDICT -> verdict(frame.readBoolean(), frame.readLong(), frame.readLong());
        default -> view.read(type, frame);
      }
    }

    private void verdict(boolean usFit, long through, long wholeThrough) {
      whole = wholeThrough;
      allChanged |= usFit != findsUsFit;
      findsUsFit = usFit;
      servedThrough = through;
      IntSet next = nextServing;
      if (next != null) {
        serving.intStream().filter(key -> !next.contains(key)).forEach(changedClaims::add);
        next.intStream().filter(key -> !serving.contains(key)).forEach(changedClaims::add);
        serving = next;
        nextServing = null;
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
      connection = this;
      allChanged = true;
    }

    @Override
    public void closed(String reason) {
      if (equals(connection)) {
        connection = null;
        fit = false;
        allChanged = true;
        afterClose.run();
      }
    }
  }
}
