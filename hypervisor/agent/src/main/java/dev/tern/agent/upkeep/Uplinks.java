package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.RestartNotes;
import dev.tern.universal.AgentReport;
import dev.tern.universal.Vlans;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports the uplinks that have no link, that the rules need and the bridge lacks, or that cannot
 * carry the VLANs that the rules need, so that their tenants are moved to another gateway. The
 * rules stop naming one once its tenants have left, so it is remembered until it is there again.
 */
public final class Uplinks implements Upkeep.Chore {
  private static final int MOST_NAMED = 3;

  /** As many as there may be external networks. */
  private static final int MOST_LISTED = 1000;

  private final RestartNotes missing;
  private volatile Set<Long> needed = Set.of();

  /** Null until the switch has listed its ports. */
  private volatile @Nullable Set<Integer> muted;

  private volatile Runnable listener = () -> {};

  public Uplinks(RestartNotes missing) {
    this.missing = missing;
  }

  void onNews(Runnable next) {
    listener = next;
  }

  /**
   * The marks of the uplinks on which the switch has outside addresses or ports. Any thread may
   * tell.
   */
  public void needed(Set<Long> marks) {
    needed = Set.copyOf(marks);
    listener.run();
  }

  /** The numbers of the ports that pass no packets, and so count as missing. For one thread. */
  public void muted(Set<Integer> numbers) {
    if (!numbers.equals(muted)) {
      muted = Set.copyOf(numbers);
      listener.run();
    }
  }

  @Override
  public @Nullable String tend(Bridge bridge) {
    List<Interface> rows = bridge.interfaces().stream().filter(this::mayPassPackets).toList();
    // A former uplink may still be there beside its successor, or a spare beside the one in use.
    Set<String> working = new HashSet<>(codes(rows.stream().filter(each -> !isDead(each))));
    rows.stream()
        .filter(each -> !isDead(each) && !each.tagged())
        .forEach(each -> working.add(AgentReport.vlansCode(each.mark())));
    Set<Long> forVlans =
        needed.stream().filter(Vlans::isOne).map(Vlans::shared).collect(Collectors.toSet());
    List<Interface> tagging =
        rows.stream()
            .filter(row -> row.tagged() && forVlans.contains(Vlans.shared(row.mark())))
            .toList();
    Set<String> unserved =
        tagging.stream().map(row -> AgentReport.vlansCode(row.mark())).collect(Collectors.toSet());
    List<Interface> dead =
        rows.stream()
            .filter(each -> isDead(each) && !working.contains(AgentReport.code(each.mark())))
            .toList();
    Set<String> wanted = needed.stream().map(AgentReport::code).collect(Collectors.toSet());
    Set<String> out =
        Stream.of(wanted, codes(dead.stream()), unserved, missing.lines())
            .flatMap(Set::stream)
            .filter(code -> !working.contains(code))
            .distinct()
            .limit(MOST_LISTED)
            .collect(Collectors.toSet());
    missing.keep(out);
    List<String> complaints = new ArrayList<>();
    if (!out.isEmpty()) {
      complaints.add(AgentReport.outOfService(out));
    }
    tagging.stream()
        .limit(MOST_NAMED)
        .map(
            row ->
                "its %s adds a tag of its own, and so serves no network that has a vlan"
                    .formatted(row.label()))
        .forEach(complaints::add);
    if (out.isEmpty()) {
      return complaints.isEmpty() ? null : String.join("; ", complaints);
    }
    var labels = new TreeSet<>(dead.stream().map(Interface::deadUplink).toList());
    labels.stream().limit(MOST_NAMED).map(AgentReport::noLink).forEach(complaints::add);
    if (labels.size() > MOST_NAMED) {
      complaints.add(labels.size() + " uplinks in all have no link");
    }
    Set<String> absent = new HashSet<>(wanted);
    absent.removeAll(codes(rows.stream()));
    if (!absent.isEmpty()) {
      complaints.add(
          "it is a gateway of an external network, or has ports on one, for which it has no uplink");
    }
    return String.join("; ", complaints);
  }

  /** The database does not show a muting, so an earlier agent's word holds until the switch's. */
  private boolean mayPassPackets(Interface row) {
    Set<Integer> numbers = muted;
    return numbers == null
        ? isDead(row) || !missing.lines().contains(AgentReport.code(row.mark()))
        : !numbers.contains(row.ofport());
  }

  private static boolean isDead(Interface row) {
    return !row.deadUplink().isEmpty();
  }

  private static Set<String> codes(Stream<Interface> rows) {
    return rows.map(row -> AgentReport.code(row.mark())).collect(Collectors.toSet());
  }
}
