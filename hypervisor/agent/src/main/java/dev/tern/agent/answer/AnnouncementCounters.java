package dev.tern.agent.answer;

import static java.util.stream.Collectors.toMap;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.node.Sha256;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.Question;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rules that only count announcements of a shared address: a port's own, and for an owner those of
 * the others too. They show the next agent who took the address while no agent listened.
 *
 * @param run tells this run of the switch from others, since saved rules come back with no count
 * @param counted by cookie, whether each had counted any when the agent connected
 */
record AnnouncementCounters(long run, Map<Long, Boolean> counted) {
  static final AnnouncementCounters NONE = new AnnouncementCounters(0, Map.of());

  /** A packet that the datapath's cache has handled is counted up to half of this later. */
  static final long LAG_MILLIS = 1000;

  static final int ARP = 0x0806;

  private static final Logger LOG = LoggerFactory.getLogger(AnnouncementCounters.class);
  private static final Pattern COUNT = Pattern.compile("cookie=0x(\\w+),.* n_packets=(\\d)");

  static AnnouncementCounters read(LocalSwitch ovs) {
    try {
      String rules = ovs.counters(Question.STANDBY);
      return new AnnouncementCounters(
          Files.getLastModifiedTime(ovs.openFlowSocket()).toMillis(),
          COUNT
              .matcher(rules)
              .results()
              .collect(
                  toMap(
                      rule -> Long.parseUnsignedLong(rule.group(1), 16),
                      rule -> !rule.group(2).equals("0"),
                      Boolean::logicalOr)));
    } catch (IOException e) {
      LOG.warn("cannot tell who has announced a shared address: {}", e.getMessage());
      return NONE;
    }
  }

  /** For the frames that this match gives a port with this MAC. ARP is never hushed. */
  EncodedRule of(Match sharer, long mac) {
    return tally(2, sharer.with(MatchField.ETH_SRC, mac));
  }

  /** For those that the port's own tally leaves over. */
  EncodedRule ofOthers(Match sharer) {
    return tally(1, sharer);
  }

  private EncodedRule tally(int priority, Match sharer) {
    Match announcements =
        sharer
            .with(MatchField.ETH_TYPE, ARP)
            .with(MatchField.ARP_TPA, sharer.value(MatchField.ETH_DST) & 0xffff_ffffL);
    Rule rule = Rule.of(Question.STANDBY, priority, announcements);
    return rule.withCookie(Sha256.mark(run + " " + rule)).encode();
  }

  /** As if these had not been read. */
  AnnouncementCounters without(List<EncodedRule> tallies) {
    var rest = new HashMap<>(counted);
    tallies.forEach(tally -> rest.remove(tally.cookie()));
    return new AnnouncementCounters(run, rest);
  }

  boolean sawNothing(EncodedRule tally) {
    return !counted.getOrDefault(tally.cookie(), true);
  }

  boolean sawAnnouncement(EncodedRule tally) {
    return counted.getOrDefault(tally.cookie(), false);
  }
}
