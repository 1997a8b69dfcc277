package dev.tern.agent.map;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a revocation from missing a cached flow. Any change of rules can leave one such flow within
 * a wider one. In user space, older releases of Open vSwitch then give the wider one the new
 * actions of both, and the other keeps its old ones for as long as packets use it. Flows that match
 * every header cannot overlap, so those releases are told to cache no others.
 */
final class ExactFlows {
  private static final Logger LOG = LoggerFactory.getLogger(ExactFlows.class);
  private static final String TOPIC = "cached flows";
  private static final Pattern RELEASE =
      Pattern.compile("vSwitch\\) (\\d{1,4})\\.(\\d{1,4})\\.(\\d{1,4})");

  /** The first mended release of 3.0, 3.1 and 3.2. All from 3.3 on are mended. */
  private static final List<Integer> MENDED_PATCHES = List.of(5, 3, 1);

  /**
   * The bridge's setting that turns this off, for a build that has the fix under an older number.
   */
  private static final String SETTING = "tern-exact-flows";

  /**
   * An exact flow of these protocols matches headers that its key lacks, so the switch could never
   * change it. They are kept out: IGMP, and each family's ICMP in the other.
   */
  private static final Set<EncodedRule> BARS =
      Set.of(bar(0x0800, 2), bar(0x86dd, 2), bar(0x0800, 58), bar(0x86dd, 1));

  private enum Flows {
    UNKNOWN,
    WIDE,
    EXACT
  }

  private final LocalSwitch ovs;
  private final Complaints complaints;
  private @Nullable Boolean mended;
  private boolean written;
  private Flows flows = Flows.UNKNOWN;

  /** It is good for one connection, since the switch forgets the setting when it restarts. */
  ExactFlows(LocalSwitch ovs, Complaints complaints) {
    this.ovs = ovs;
    this.complaints = complaints;
  }

  private static EncodedRule bar(int family, int protocol) {
    Match match = Match.ANY.with(MatchField.ETH_TYPE, family).with(MatchField.IP_PROTO, protocol);
    return Rule.of(InterfaceMap.FROM, 0xfffe, match, SavedRulesLatch.LOSE_PORT).encode();
  }

  /**
   * Returns the rules to keep in the map. Flows turn exact once the switch is seen to have them.
   */
  Set<EncodedRule> look(@Nullable Bridge bridge, SwitchView view) {
    Set<EncodedRule> held = BARS.stream().filter(view::has).collect(Collectors.toSet());
    if (bridge == null || !bridge.inUserSpace()) {
      return held;
    }
    try {
      if (mended == null) {
        mended = mended(ovs.control("version", List.of()));
      }
      boolean needed = !mended && !"off".equals(bridge.externalIds().get(SETTING));
      if (needed && !held.equals(BARS)) {
        flows = Flows.UNKNOWN;
        if (written) { // The switch has refused or lost them.
          view.readAgainSoon();
        } else {
          view.readAgain();
        }
        written = true;
      } else if (!mended) {
        turn(needed ? Flows.EXACT : Flows.WIDE);
      }
      complaints.set(TOPIC, null);
      return needed ? BARS : Set.of();
    } catch (IOException e) {
      complaints.set(TOPIC, "a revocation may miss its cached flows: " + e.getMessage());
      view.readAgainSoon();
      return held;
    }
  }

  /** Either command empties the cache. */
  private void turn(Flows wanted) throws IOException {
    if (flows != wanted) {
      boolean exact = wanted == Flows.EXACT;
      ovs.control(exact ? "upcall/disable-megaflows" : "upcall/enable-megaflows", List.of());
      LOG.info("the switch now caches {} flows", exact ? "only exact" : "wide");
      flows = wanted;
    }
  }

  /** Takes what the switch says of its version. */
  static boolean mended(String version) {
    Matcher release = RELEASE.matcher(version);
    if (!release.find()) {
      return false;
    }
    int major = Integer.parseInt(release.group(1));
    int minor = Integer.parseInt(release.group(2));
    int patch = Integer.parseInt(release.group(3));
    if (major != 3) {
      return major > 3;
    }
    // A build from between two releases has a patch number of 90.
    return minor >= MENDED_PATCHES.size() || (patch >= MENDED_PATCHES.get(minor) && patch < 90);
  }
}
