package dev.tern.agent.upkeep;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.Program;
import dev.tern.agent.ovs.Throttles;
import dev.tern.universal.LimitsNote;
import dev.tern.universal.Seat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds each interface to the limits in its port's rule. An interface whose port has no rule keeps
 * what it has, so an emptied table lifts nothing.
 */
final class PortLimits implements Upkeep.Chore {
  /** How often it looks for what others have undone. */
  private static final long REVIEW_NANOS = SECONDS.toNanos(5);

  private final LocalSwitch ovs;
  private final Zones zones;
  private final PacketCaps caps;
  private Map<String, LimitsNote> written = Map.of();
  private boolean anyInDatabase = true;
  private long reviewAt = System.nanoTime();

  PortLimits(LocalSwitch ovs, Zones zones) {
    this.ovs = ovs;
    this.zones = zones;
    this.caps = new PacketCaps(ovs);
  }

  @Override
  public @Nullable String tend(Bridge bridge) throws IOException {
    Map<String, LimitsNote> rows = new HashMap<>();
    Map<String, Long> packets = new HashMap<>();
    List<Interface> held = new ArrayList<>();
    String complaint = null;
    for (var each : limitsOf(bridge).entrySet()) {
      Interface row = each.getKey();
      LimitsNote limits = each.getValue();
      boolean able = bridge.onKernel() && row.inSight();
      if (!able && !limits.equals(LimitsNote.NONE)) {
        complaint =
            "it cannot hold a port to its limits, which need the kernel datapath and a device on the host";
      } else if (limits.egressKbps() > 0 && limits.egressKpps() > 0 && row.ofport() > 0) {
        packets.merge(row.name(), 1000L * limits.egressKpps(), Math::min);
      }
      // Given both rates, Open vSwitch 3.1 polices neither.
      int kpps = limits.egressKbps() == 0 ? limits.egressKpps() : 0;
      // In user space it sends to all devices by one socket, which any queue would use up.
      int shaped = bridge.onKernel() ? limits.ingressKbps() : 0;
      rows.put(row.uuid(), new LimitsNote(limits.egressKbps(), shaped, kpps));
      if (able && row.ofport() > 0 && !limits.equals(LimitsNote.NONE)) {
        held.add(row);
      }
    }
    try {
      write(rows, held);
    } finally {
      caps.set(packets);
    }
    return complaint;
  }

  private void write(Map<String, LimitsNote> rows, List<Interface> held) throws IOException {
    boolean any = anyInDatabase || !rows.values().stream().allMatch(LimitsNote.NONE::equals);
    if (any && (!rows.equals(written) || System.nanoTime() - reviewAt >= 0)) {
      if (rows.equals(written) && !held.isEmpty()) {
        liftThoseUndone(rows, held);
      }
      anyInDatabase = Throttles.set(ovs, rows);
      written = rows;
      reviewAt = System.nanoTime() + REVIEW_NANOS;
    }
  }

  /** Open vSwitch sets a device up again only when its row changes. The next turn sets it back. */
  private static void liftThoseUndone(Map<String, LimitsNote> rows, List<Interface> held)
      throws IOException {
    String queues = Program.run(List.of("tc", "qdisc", "show"));
    for (Interface row : held) {
      boolean policed = queues.contains(" ffff: dev " + row.name() + " ");
      boolean shaped = queues.contains("htb 1: dev " + row.name() + " ");
      rows.computeIfPresent(
          row.uuid(),
          (_, limits) ->
              new LimitsNote(
                  policed ? limits.egressKbps() : 0,
                  shaped ? limits.ingressKbps() : 0,
                  policed ? limits.egressKpps() : 0));
    }
  }

  private Map<Interface, LimitsNote> limitsOf(Bridge bridge) {
    Map<Long, LimitsNote> byMark = new HashMap<>();
    Map<Integer, LimitsNote> byNumber = new HashMap<>();
    zones
        .limits()
        .forEach(
            (seat, limits) -> {
              if (seat.mark() != Seat.UNMARKED) {
                byMark.put(seat.mark(), limits);
              } else {
                byNumber.put(seat.number(), limits);
              }
            });
    Map<Interface, LimitsNote> found = new HashMap<>();
    for (Interface row : bridge.interfaces()) {
      LimitsNote limits = byMark.getOrDefault(row.mark(), byNumber.get(row.ofport()));
      if (limits != null) {
        found.put(row, limits);
      }
    }
    return found;
  }
}
