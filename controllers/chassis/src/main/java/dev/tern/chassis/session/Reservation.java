package dev.tern.chassis.session;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import java.util.List;

/**
 * A rule that stands in for the version while a switch has none, and that no replica writes twice.
 * A fill swaps it for the first version. Any other fill removes it, and so does a flush, so a fill
 * that was long on its way never lands on a switch that has since held a later group.
 *
 * @param writer tells this node from others
 * @param serial tells this reservation from the node's others, also before a restart
 */
public record Reservation(long writer, long serial) {
  EncodedRule rule() {
    Match match = Match.ANY.with(MatchField.XREG0, writer).with(MatchField.XREG1, serial);
    return Rule.of(Version.TABLE, Version.PRIORITY, match).encode();
  }

  public boolean standsIn(List<EncodedRule> versionTable) {
    return versionTable.contains(rule());
  }
}
