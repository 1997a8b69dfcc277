package dev.tern.pipeline;

import static dev.tern.openflow.MatchField.ETH_DST;

import dev.tern.model.AddressPair;
import dev.tern.model.Cidr;
import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.universal.Question;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.List;

/**
 * A single address of a subnet that ports list as a pair, such as one that keepalived moves.
 *
 * <p>It has a MAC of its own, so no ARP cache ever goes stale. A frame for that MAC is copied to
 * each port's switch, with the port's slot in the MAC. So is a gratuitous ARP, from which each
 * agent learns whether its port has the address or stands by. A move thus needs no controller.
 */
final class SharedAddresses {
  private static final long SHARED_PREFIX = Question.SHARED_MACS;
  private static final long SLOT_PREFIX = Packets.TO_A_SLOT.value(ETH_DST);
  private static final Slice SLOT_BYTE = ETH_DST.slice(Integer.SIZE, Byte.SIZE);
  private static final long VRRP_MAC = 0x0100_5e00_0012L;
  private static final Match VRRP =
      Packets.IP.with(MatchField.IP_PROTO, 112).with(MatchField.IP_DST, 0xe000_0012L);

  static final Match PROBES_ANSWER =
      Packets.ARP.with(MatchField.ARP_OP, Packets.ARP_REPLY).with(MatchField.ARP_TPA, 0);

  private SharedAddresses() {}

  static Match isShared(Slice mac) {
    return Match.ANY.with(
        mac.field().slice(Integer.SIZE, Short.SIZE), SHARED_PREFIX >>> Integer.SIZE);
  }

  static List<Rule> base() {
    List<Action> copies = new ArrayList<>();
    for (int slot = 0; slot < AddressPair.SLOTS; slot++) {
      long prefix = (SLOT_PREFIX >>> Integer.SIZE | slot) & 0xff;
      copies.add(new Action.Clone(List.of(Action.set(SLOT_BYTE, prefix), Table.LOCATE.call())));
    }
    Action[] pass = {Register.TURNED.set(1), Register.MAC.copyTo(ETH_DST), Table.LOCATE.call()};
    Action[] probe = {Table.ASK.call(), Table.DELIVER.call()};
    return List.of(
        // A frame for another IP than the MAC's has the shared address as its next hop.
        Table.FORWARD.rule(
            2,
            Packets.IP.and(isShared(ETH_DST.all())),
            Register.LEFT.set(0),
            Register.RIGHT.set(0),
            Register.LEFT.copyFrom(ETH_DST.slice(0, Integer.SIZE)),
            Register.RIGHT.copyFrom(MatchField.IP_DST),
            Table.COMPARE.call(),
            Register.ADDRESS.copyFrom(MatchField.IP_DST),
            Table.ADDRESSES.call(),
            Table.READDRESS.call(),
            Table.FILTER.call()),
        Table.READDRESS.rule(1, Register.DIFFERENT.is(1)),
        // A load balancer may pick one of the ports by its MAC.
        Table.READDRESS.rule(1, isShared(Register.MAC.slice()).and(Register.PAIRED.is(1))),
        new Rule(Table.LOCATE.id(), 0, isShared(ETH_DST.all()), copies),
        Table.HOLDER.rule(
            Register.LOOKING.is(0),
            Action.set(Register.IDENTITY.bits(ETH_DST.bits(), Short.SIZE), 0)),
        Table.SHARER.rule(1, Packets.ARP, Asking.ask(Question.ANNOUNCED)),
        Asking.resume(Question.HOLDS, Packets.ARP, probe),
        Table.ARP.rule(1, PROBES_ANSWER, Asking.ask(Question.HOLDS)),
        Table.SHARER.rule(1, VRRP, pass),
        // A guest with a virtual MAC hears only multicasts on that device.
        Table.PAIRS.rule(2, VRRP, Action.set(ETH_DST, VRRP_MAC)),
        // A port's own packet would make its switch take it for the connection's other end.
        Table.SHARER.rule(
            Register.HUSHED.is(0),
            Register.LEFT.copyFrom(Register.IDENTITY),
            Register.RIGHT.set(0),
            Register.RIGHT.copyFrom(MatchField.ETH_SRC),
            Register.DIFFERENT.set(0),
            Table.COMPARE.call(),
            Table.COPY.call()),
        Table.COPY.rule(Register.DIFFERENT.is(1), pass),
        // A visit may bring any tenant's fragments along, which must not join the later copies.
        Table.FILTER.rule(
            1,
            Packets.IP.with(Fragment.NO).and(Register.TURNED.is(1)),
            new Action.Clone(List.of(Tracking.TRACK))));
  }

  /** The port's pairs that are such addresses. */
  static List<AddressPair> of(Port port, Cidr subnet) {
    return port.pairs().stream()
        .filter(
            pair ->
                pair.slot() != AddressPair.NO_SLOT
                    && subnet.hasHost(pair.range().base())
                    && pair.range().base() != port.ip())
        .toList();
  }

  static List<UniversalRule> span(Port port, Port.Binding binding, int network, AddressPair pair) {
    return List.of(
        UniversalRule.shared(port.tenant(), PairHolders.sharing(port, network, pair, mac(pair))),
        Switching.located(port.tenant(), 0, toSlot(network, pair), binding, offer(port, binding)));
  }

  static Match toSlot(int network, AddressPair pair) {
    long ip = Packets.unsigned(pair.range().base());
    return Switching.to(network, SLOT_PREFIX | (long) pair.slot() << Integer.SIZE | ip);
  }

  /** What becomes of the port's copy of a frame, on one of its switches. */
  static List<Action> offer(Port port, Port.Binding binding) {
    return List.of(
        Register.choose(port, binding),
        Register.IDENTITY.set(port.mac()),
        Table.STANDBY.call(),
        Table.SHARER.call());
  }

  static List<Rule> local(Port port, Port.Binding binding, List<AddressPair> shared) {
    Match own = Register.SEAT.is(binding.seat());
    List<Rule> rules = new ArrayList<>();
    List<Action> advertise = new ArrayList<>();
    for (AddressPair pair : shared) {
      Action address = Action.set(ETH_DST, mac(pair));
      rules.add(Table.ARP.rule(1, own.and(announcement(pair)), tellSharers(port, pair)));
      advertise.add(
          new Action.Clone(List.of(address, Register.TURNED.set(1), Table.FILTER.call())));
    }
    if (!advertise.isEmpty()) {
      rules.add(new Rule(Table.FORWARD.id(), 4, own.and(VRRP).with(ETH_DST, VRRP_MAC), advertise));
    }
    return rules;
  }

  static Match announcement(AddressPair pair) {
    long ip = Packets.unsigned(pair.range().base());
    return Packets.ARP.with(MatchField.ARP_SPA, ip).with(MatchField.ARP_TPA, ip);
  }

  static List<Action> tellSharers(Port port, AddressPair pair) {
    return List.of(
        Action.set(MatchField.ETH_SRC, port.mac()),
        Action.set(ETH_DST, mac(pair)),
        Table.LOCATE.call());
  }

  private static long mac(AddressPair pair) {
    return SHARED_PREFIX | Packets.unsigned(pair.range().base());
  }
}
