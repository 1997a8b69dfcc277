package dev.tern.agent.services;

import dev.tern.universal.CheckResults;
import dev.tern.universal.MemberCheck;
import io.netty.util.NetUtil;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs a hypervisor's {@link MemberProbe}s on one thread, spread evenly over each second. */
final class MemberProbes implements Closeable {
  /** A round has so many steps, since a burst of checks would overflow the switch's socket. */
  static final int STEPS = 100;

  private final Selector selector = Selector.open();
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(4096);
  private Map<MemberCheck, MemberProbe> probes = Map.of();
  private int step;

  MemberProbes() throws IOException {}

  /** If there are too many, the tenants with the most go short. */
  static List<MemberCheck> chosenAmong(List<MemberCheck> checks) {
    var counts = new HashMap<Integer, Integer>();
    var ranks = new HashMap<MemberCheck, Integer>();
    List<MemberCheck> sorted = new ArrayList<>(checks);
    sorted.sort(Comparator.comparingInt(MemberCheck::id));
    sorted.forEach(check -> ranks.put(check, counts.merge(check.tenant(), 1, Integer::sum)));
    sorted.sort(Comparator.comparing(ranks::get));
    return sorted.subList(0, Math.min(sorted.size(), CheckResults.MOST));
  }

  /** Returns how many are left out. */
  int replace(List<MemberCheck> checks) {
    Map<MemberCheck, MemberProbe> former = new HashMap<>(probes);
    probes = new HashMap<>();
    for (MemberCheck check : chosenAmong(checks)) {
      MemberProbe known = former.remove(check);
      probes.put(
          check,
          known != null
              ? known
              : new MemberProbe(
                  check, InetAddress.ofLiteral(NetUtil.intToIpAddress(check.alias()))));
    }
    former.values().forEach(MemberProbe::end);
    return checks.size() - probes.size();
  }

  boolean isEmpty() {
    return probes.isEmpty();
  }

  /**
   * Begins the rounds that are due, and then listens for so long. Time passes only here, so a
   * member does not fail because this process stood still.
   */
  void step(Duration length) throws IOException {
    step = (step + 1) % STEPS;
    for (MemberProbe probe : probes.values()) {
      if (Math.floorMod(probe.check.hashCode(), STEPS) == step) {
        probe.begin(selector);
      }
    }
    long end = System.nanoTime() + length.toNanos();
    for (long left = length.toMillis(); left > 0; left = (end - System.nanoTime()) / 1_000_000) {
      selector.select(key -> ((MemberProbe) key.attachment()).proceed(key, scratch), left);
    }
  }

  /** In rising order. */
  int[] results() {
    return probes.values().stream().flatMapToInt(MemberProbe::result).sorted().toArray();
  }

  @Override
  public void close() throws IOException {
    probes.values().forEach(MemberProbe::end);
    selector.close();
  }
}
