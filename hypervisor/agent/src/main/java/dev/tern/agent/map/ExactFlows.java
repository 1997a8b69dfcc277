package dev.tern.agent.map;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.LocalSwitch;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  private final LocalSwitch ovs;
  private final Complaints complaints;
  private boolean settled;

  /** It is good for one connection, since the switch forgets the setting when it restarts. */
  ExactFlows(LocalSwitch ovs, Complaints complaints) {
    this.ovs = ovs;
    this.complaints = complaints;
  }

  void look(Bridge bridge) {
    if (settled || !bridge.inUserSpace()) {
      return;
    }
    try {
      if (!mended(ovs.control("version", List.of()))) {
        ovs.control("upcall/disable-megaflows", List.of()); // That empties the cache too.
        LOG.info("this Open vSwitch can keep a revoked flow, so it now caches exact flows only");
      }
      settled = true;
      complaints.set(TOPIC, null);
    } catch (IOException e) {
      complaints.set(TOPIC, "a revocation may miss its cached flows: " + e.getMessage());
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
