package dev.tern.agent.map;

import static dev.tern.openflow.MatchField.IN_PORT;
import static dev.tern.universal.InterfaceMap.MARK;

import dev.tern.agent.ovs.PacketListener;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.InterfaceMap.Entry;
import java.util.ArrayList;
import java.util.List;

/** Why a mapped device is not yet given its port's packets. It may send all the same. */
enum Hold {
  NONE,

  /**
   * A tap from which nothing has come yet. Its machine may be waiting for a migration to end, and
   * would then read all the old frames that the tap has kept. So it gets none while its port is
   * migrating here.
   */
  SILENT;

  /** The rule that keeps packets from a silent entry. */
  static EncodedRule bar(Entry entry) {
    Match to = Match.ANY.with(MARK, entry.mark()).with(InterfaceMap.ARRIVING, 1);
    return Rule.of(InterfaceMap.TO, 1, to).encode();
  }

  /** All of a silent entry's rules. */
  static List<EncodedRule> rules(Entry entry) {
    var rules = new ArrayList<>(entry.rules(Action.resubmit(InterfaceMap.HEAR)));
    rules.add(bar(entry));
    Match from = Match.ANY.with(IN_PORT, entry.number());
    rules.add(Rule.of(InterfaceMap.HEAR, 0, from, PacketListener.SILENT_DEVICES.action()).encode());
    return rules;
  }

  /** Rules that send what this hold lets pass by way of a feeder. */
  List<EncodedRule> detour(Entry entry, int feeder) {
    return switch (this) {
      case NONE -> entry.detour(feeder, Match.ANY);
      case SILENT -> entry.detour(feeder, Match.ANY.with(InterfaceMap.ARRIVING, 0));
    };
  }
}
