package dev.tern.agent.map;

import static dev.tern.openflow.MatchField.ETH_SRC;
import static dev.tern.openflow.MatchField.IN_PORT;
import static dev.tern.universal.InterfaceMap.MARK;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.InterfaceMap.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Why a mapped device is not yet given its port's packets. It may send all the same. */
enum Hold {
  NONE,

  /**
   * A tap from which nothing has come yet. Its machine may be waiting for a migration to end, and
   * would then read all the old frames that the tap has kept. So it gets none while its port is
   * migrating here.
   */
  SILENT,

  /**
   * A device that came after its label. It may be the same guest's after a reboot, or the next
   * guest's that is not yet labelled. So it gets nothing until it sends from a MAC of the port's.
   */
  STRANGE;

  /** The id of the connection that hears such devices. */
  static final int LISTENER = 0x7e02;

  /** The one that this frame ends. */
  static Hold endedBy(PacketIn frame) {
    return frame.note()[0] == 0 ? SILENT : STRANGE;
  }

  /** The rule that keeps packets from the entry. */
  EncodedRule bar(Entry entry) {
    Match to = Match.ANY.with(MARK, entry.mark());
    return Rule.of(InterfaceMap.TO, 1, this == SILENT ? to.with(InterfaceMap.ARRIVING, 1) : to)
        .encode();
  }

  /** A held entry's rules. There is no guest while the switch lacks the port. */
  List<EncodedRule> rules(Entry entry, @Nullable Guest guest) {
    var rules = new ArrayList<>(entry.rules(Action.resubmit(InterfaceMap.HEAR)));
    rules.add(bar(entry));
    Match from = Match.ANY.with(IN_PORT, entry.number());
    Action tell = new Action.Controller(LISTENER, this == SILENT ? "00" : "01");
    if (this == SILENT) {
      rules.add(Rule.of(InterfaceMap.HEAR, 0, from, tell).encode());
    } else if (guest != null) {
      for (long mac : guest.macs()) {
        rules.add(Rule.of(InterfaceMap.HEAR, 0, from.with(ETH_SRC, mac), tell).encode());
      }
    }
    return rules;
  }

  /** Rules that send what this hold lets pass by way of a feeder. */
  List<EncodedRule> detour(Entry entry, int feeder) {
    return switch (this) {
      case NONE -> entry.detour(feeder, Match.ANY);
      case SILENT -> entry.detour(feeder, Match.ANY.with(InterfaceMap.ARRIVING, 0));
      case STRANGE -> List.of();
    };
  }
}
