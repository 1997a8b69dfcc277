package dev.tern.confirm;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns the replicas' words on each switch's seats into {@link TakenSeats}. The replica that drives
 * a switch knows best. Of two that say they do, the one that spoke last has taken over.
 */
final class SeatReports {
  private final TakenSeats taken = new TakenSeats();

  /** For each switch, by the link that they came on, the newest first. */
  private final Map<Integer, SequencedMap<Object, SeatReport>> reports = new HashMap<>();

  private long cluster;

  /** Appends a frame with a replica's word on a switch, or without one to take it back. */
  static void write(ByteBuf out, int switchKey, @Nullable SeatReport report) {
    Wire.frame(
        out,
        Frames.SEATS,
        body -> {
          Wire.writeVarLong(body, switchKey);
          if (report != null) {
            report.write(body);
          }
        });
  }

  TakenSeats taken() {
    return taken;
  }

  /** Only words about this cluster count. */
  void follow(long ownCluster) {
    if (cluster != ownCluster) {
      cluster = ownCluster;
      List.copyOf(reports.keySet()).forEach(this::publish);
    }
  }

  void read(Object link, ByteBuf frame) {
    int switchKey = Wire.readVarInt(frame);
    SeatReport report = frame.isReadable() ? SeatReport.read(frame) : null;
    var words = reports.computeIfAbsent(switchKey, _ -> new LinkedHashMap<>(4));
    if (report == null) {
      words.remove(link);
    } else {
      words.putFirst(link, report);
    }
    publish(switchKey);
  }

  void closed(Object link) {
    for (var entry : List.copyOf(reports.entrySet())) {
      if (entry.getValue().remove(link) != null) {
        publish(entry.getKey());
      }
    }
  }

  private void publish(int switchKey) {
    var words = reports.computeIfPresent(switchKey, (_, each) -> each.isEmpty() ? null : each);
    SeatReport best = null;
    for (SeatReport report : words == null ? List.<SeatReport>of() : words.values()) {
      if (report.cluster() == cluster && (best == null || (report.driven() && !best.driven()))) {
        best = report;
      }
    }
    taken.set(switchKey, best == null ? IntSet.of() : best.taken());
  }
}
