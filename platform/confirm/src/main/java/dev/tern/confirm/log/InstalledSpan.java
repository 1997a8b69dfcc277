package dev.tern.confirm.log;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Groups in which every change to one tenant, or to one switch, is installed.
 *
 * @param subject the tenant's key, or the complement of the switch's
 */
public record InstalledSpan(int subject, long from, long through) {
  /** What it means that the change is installed. */
  public static List<InstalledSpan> of(AwaitedChange change) {
    List<InstalledSpan> spans = new ArrayList<>(1);
    for (int tenant : change.tenants()) {
      spans.add(new InstalledSpan(tenant, change.since(), change.group()));
    }
    for (int switchKey : change.switches()) {
      spans.add(new InstalledSpan(~switchKey, change.since(), change.group()));
    }
    return spans;
  }

  public List<Integer> tenants() {
    return subject < 0 ? List.of() : List.of(subject);
  }

  public List<Integer> switches() {
    return subject < 0 ? List.of(~subject) : List.of();
  }

  /** Puts one subject's spans in order, and joins those that touch. */
  public static List<InstalledSpan> join(
      Collection<InstalledSpan> some, Collection<InstalledSpan> more) {
    List<InstalledSpan> all = new ArrayList<>(some);
    all.addAll(more);
    all.sort(Comparator.comparingLong(InstalledSpan::from));
    List<InstalledSpan> joined = new ArrayList<>(1);
    for (InstalledSpan next : all) {
      if (joined.isEmpty() || joined.getLast().through + 1 < next.from) {
        joined.add(next);
      } else if (joined.getLast().through < next.through) {
        joined.add(new InstalledSpan(next.subject, joined.removeLast().from, next.through));
      }
    }
    return joined;
  }

  public static void write(ByteBuf out, InstalledSpan span) {
    Wire.writeVarLong(out.writeInt(span.subject), span.from);
    Wire.writeVarLong(out, span.through - span.from);
  }

  public static InstalledSpan read(ByteBuf in) {
    int subject = in.readInt();
    long from = Wire.readVarLong(in);
    return new InstalledSpan(subject, from, from + Wire.readVarLong(in));
  }
}
