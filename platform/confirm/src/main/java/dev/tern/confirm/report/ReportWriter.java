package dev.tern.confirm.report;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.function.Predicate;

/**
 * Writes a replica's reports for one link, to be read by a {@link ReplicaView}. A lagging switch or
 * a tenant in flight is sent when it changes, so one that is stuck costs nothing per report. A link
 * that skips reports owes at most one entry for each switch.
 */
public final class ReportWriter {
  private static final int MOST_WANTED = 256;

  private final ArrayDeque<AwaitedChange> wanted = new ArrayDeque<>(0);
  private final Int2ObjectMap<LaggingSwitch> lagging;
  private IntSet changed;
  private Progress sent = Progress.COLD;
  private long sentFrontier;

  /** The map is the replica's own, read at each {@link #write}. */
  public ReportWriter(Int2ObjectMap<LaggingSwitch> lagging) {
    this.lagging = lagging;
    this.changed = new IntLinkedOpenHashSet(lagging.keySet());
  }

  /** The map's entry for this switch was put or removed. */
  public void changed(int switchKey) {
    changed.add(switchKey);
  }

  /** Somebody waits for the change. */
  public void want(AwaitedChange change) {
    if (!told(change)) {
      if (wanted.size() == MOST_WANTED) {
        wanted.removeFirst();
      }
      wanted.add(change);
    }
  }

  private boolean told(AwaitedChange change) {
    return Progress.promptSwitchesHave(change, sent.head(), sentFrontier, sent.inFlight());
  }

  /** Whether the next report can end a wait: one that was named, or any for a group up to this. */
  public boolean matters(long awaited, Predicate<AwaitedChange> finished) {
    return ends(finished) || sentFrontier < awaited || !changed.isEmpty();
  }

  /** Whether it can end one that was named. */
  public boolean ends(Predicate<AwaitedChange> finished) {
    for (AwaitedChange change : wanted) {
      if (finished.test(change)) {
        return true;
      }
    }
    return false;
  }

  /** Appends one report. The progress must cover every switch that the map does not. */
  public ByteBuf write(ByteBuf out, Progress progress) {
    var recovered = new IntArrayList();
    for (var keys = changed.iterator(); keys.hasNext(); ) {
      int key = keys.nextInt();
      LaggingSwitch entry = lagging.get(key);
      if (entry == null) {
        recovered.add(key);
      } else {
        Wire.frame(out, Frames.LAGGING, entry::write);
      }
    }
    if (!changed.isEmpty()) {
      changed = new IntLinkedOpenHashSet(); // Clearing would cost by the most that it ever held.
    }
    Progress before = sent;
    sent = progress;
    sentFrontier = progress.frontier();
    wanted.removeIf(this::told);
    return Wire.frame(
        out, Frames.PROGRESS_CHANGE, body -> progress.write(body, before, recovered, sentFrontier));
  }
}
