package dev.tern.pipeline;

import static dev.tern.openflow.Action.move;
import static dev.tern.openflow.Action.set;
import static dev.tern.openflow.MatchField.IP_DST;
import static dev.tern.openflow.MatchField.IP_PROTO;
import static dev.tern.openflow.MatchField.IP_SRC;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Packets.unsigned;

import dev.tern.model.Cidr;
import dev.tern.model.Instance;
import dev.tern.model.Port;
import dev.tern.model.Subnet;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.NameNotes;
import dev.tern.universal.ServedPort;
import java.util.ArrayList;
import java.util.List;

/**
 * The way between a guest and its hypervisor's metadata and name service, as {@link ServedPort}
 * describes it. Nothing is tracked, and security groups do not apply. A match sees no fragment's
 * ports, so no fragment gets there.
 */
final class GuestServices {
  /** Of a subnet. */
  static final int MOST_SHARED = 4;

  /** In {@link Table#FORWARD}, above all else: a guest may send by way of any next hop. */
  private static final int PRIORITY = 6;

  private GuestServices() {}

  static List<Rule> base() {
    return List.of(
        // What an appliance forwards is admitted under its own address, and must not ask as it.
        Table.ASKER.rule(
            IP,
            Register.LEFT.set(0),
            Register.RIGHT.set(0),
            Register.LEFT.copyFrom(IP_SRC),
            Register.RIGHT.copyFrom(Register.ADDRESS),
            Table.COMPARE.call(),
            Register.QUESTION.set(ServedPort.CODE),
            Table.QUIET.call(),
            Table.TO_SERVICES.call()),
        Table.TO_SERVICES.rule(
            IP.and(Register.DIFFERENT.is(0)).and(Register.HUSHED.is(0)),
            set(IP_SRC, ServedPort.ALIASES),
            move(Register.SEAT.slice(), IP_SRC.slice(0, Short.SIZE)),
            move(
                Register.OWNER.lowBits(ServedPort.KEY_BITS),
                IP_SRC.slice(Short.SIZE, ServedPort.KEY_BITS)),
            set(IP_DST, unsigned(ServedPort.DEVICE_IP)),
            set(MatchField.ETH_DST, ServedPort.DEVICE_MAC),
            Register.LABEL_MARK.set(ServedPort.MARK),
            Table.TO_INTERFACE.call()),
        Table.ADMIT.rule(
            AntiSpoofing.PRIORITY,
            IP.and(Register.LABEL_MARK.is(ServedPort.MARK)),
            Table.FROM_SERVICES.call()));
  }

  /**
   * What a lease routes to the services. Without metadata it takes in the neighbouring address, so
   * a guest that is also on a subnet with metadata prefers that one's route.
   */
  static Cidr reach(Subnet.Services services) {
    int ip = services.ipOrDefault();
    return services.metadata() ? new Cidr(ip, Integer.SIZE) : new Cidr(ip & ~1, Integer.SIZE - 1);
  }

  /** None unless the subnet serves something. Other packets for the address go their usual way. */
  static List<Rule> entrances(Subnet subnet) {
    Subnet.Services services = subnet.services();
    if (!services.any()) {
      return List.of();
    }
    long ip = unsigned(services.ipOrDefault());
    Match from =
        Packets.within(
            Register.NETWORK.is(subnet.network()), Register.ADDRESS.slice().field(), subnet.cidr());
    Match to = IP.and(from).with(IP_DST, ip);
    Match tcp = to.with(IP_PROTO, Packets.TCP);
    Cidr answered =
        subnet.cidr().contains((int) ip) ? new Cidr((int) ip, Integer.SIZE) : reach(services);
    List<Rule> rules = new ArrayList<>();
    rules.add(
        Table.FORWARD.rule(
            PRIORITY,
            Packets.within(Packets.ARP.and(from), MatchField.ARP_TPA, answered),
            Register.IDENTITY.set(Packets.GATEWAY_MAC),
            Table.ARP.call()));
    if (services.metadata()) {
      rules.add(entrance(tcp.with(MatchField.TCP_DST, ServedPort.METADATA)));
    }
    if (services.names()) {
      Match udp = to.with(IP_PROTO, Packets.UDP).with(MatchField.UDP_DST, ServedPort.DNS);
      rules.add(
          NameNotes.add(entrance(udp), subnet.tenant(), services.domain(), /* confined= */ false));
      rules.add(entrance(tcp.with(MatchField.TCP_DST, ServedPort.DNS)));
    }
    return rules;
  }

  private static Rule entrance(Match match) {
    return Table.FORWARD.rule(PRIORITY, match, Table.ASKER.call());
  }

  static Rule wayBack(Port port, Port.Binding here, SubnetRecipe.Segment subnet) {
    long alias = ServedPort.alias(port.key(), here.seat());
    Instance instance = subnet.services().metadata() ? port.instance() : Instance.NONE;
    var served =
        new ServedPort(
            port.tenant(),
            subnet.network(),
            here.zone(),
            port.ip(),
            instance.id(),
            instance.project(),
            port.instance().networkNamesOnly());
    return Table.FROM_SERVICES
        .rule(
            0,
            IP.with(IP_DST, alias),
            toGuest(
                subnet.services().ipOrDefault(),
                port.ip(),
                port.mac(),
                Register.choose(port, here)),
            served.note())
        .withCookie(alias);
  }

  /** Hands a packet from the device to a port, as if it came from the source. */
  static List<Action> toGuest(int source, int ip, long mac, Action choosePort) {
    return List.of(
        set(IP_SRC, unsigned(source)),
        set(IP_DST, unsigned(ip)),
        set(MatchField.ETH_SRC, Packets.GATEWAY_MAC),
        set(MatchField.ETH_DST, mac),
        choosePort,
        Table.DELIVER.call());
  }

  /** A port's rule in the {@link AddressBook}, with its name if it has one. */
  static Rule named(Rule address, Port port, SubnetRecipe.Segment subnet) {
    return port.instance().named() && subnet.services().names()
        ? NameNotes.add(
            address,
            port.tenant(),
            port.instance().hostname() + "." + subnet.services().domain(),
            port.instance().networkNamesOnly())
        : address;
  }
}
