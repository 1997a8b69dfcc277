package dev.tern.agent.answer;

import static java.util.stream.Collectors.toMap;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.Program;
import dev.tern.node.Sha256;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.Question;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rules that only count a port's own announcements of a shared address. One that has counted none
 * shows the next agent that the port did not take the address while no agent listened, and any
 * other that it did.
 *
 * @param run tells this run of the switch from others, since saved rules come back with no count
 * @param counted by cookie, whether each had counted any when the agent connected
 */
record Tallies(long run, Map<Long, Boolean> counted) {
  static final int PRIORITY = 1;
  static final Tallies NONE = new Tallies(0, Map.of());

  private static final Logger LOG = LoggerFactory.getLogger(Tallies.class);
  private static final int ARP = 0x0806;
  private static final Pattern COUNT = Pattern.compile("cookie=0x(\\w+),.* n_packets=(\\d)");

  static Tallies read(LocalSwitch ovs) {
    String target = "unix:" + ovs.openFlowSocket();
    try {
      String rules =
          Program.run(
              List.of(
                  "ovs-ofctl",
                  "-OOpenFlow15",
                  "--timeout=10",
                  "dump-flows",
                  target,
                  "table=" + Question.STANDBY));
      return new Tallies(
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
    Match own =
        sharer
            .with(MatchField.ETH_TYPE, ARP)
            .with(MatchField.ETH_SRC, mac)
            .with(MatchField.ARP_TPA, sharer.value(MatchField.ETH_DST) & 0xffff_ffffL);
    Rule rule = Rule.of(Question.STANDBY, PRIORITY, own);
    return rule.withCookie(Sha256.mark(run + " " + rule)).encode();
  }

  boolean sawNothing(EncodedRule tally) {
    return !counted.getOrDefault(tally.cookie(), true);
  }

  boolean sawAnnouncement(EncodedRule tally) {
    return counted.getOrDefault(tally.cookie(), false);
  }
}
