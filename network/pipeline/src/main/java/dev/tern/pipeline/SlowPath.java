package dev.tern.pipeline;

import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import java.util.List;

/**
 * Meters what the datapath cannot answer by itself: ARP requests and pings to a gateway. Each one
 * goes to {@code ovs-vswitchd}, which all the hypervisor's tenants share.
 *
 * <p>Open vSwitch sends such a packet up before it runs any action, a meter included. Pushing and
 * popping a label leaves the packet as it was, but splits its way in two, so that the meter is in a
 * first part that stays in the datapath.
 */
final class SlowPath {
  private SlowPath() {}

  static List<Rule> base() {
    return List.of(
        metered(Packets.ETH_TYPE_ARP, Table.ARP), metered(Packets.ETH_TYPE_IP, Table.GATEWAY));
  }

  private static Rule metered(int ethType, Table next) {
    return Table.SLOW.rule(
        Match.ANY.with(MatchField.ETH_TYPE, ethType),
        Table.METER.call(),
        Action.PUSH_MPLS,
        new Action.PopMpls(ethType),
        next.call());
  }

  /**
   * A chassis controller makes the meter before it adds this rule, and empties the zone of the same
   * number after it deletes the rule.
   */
  static Rule meter(Port.Binding binding) {
    return Table.METER.rule(Register.ZONE.is(binding.zone()), new Action.Meter(binding.zone()));
  }
}
