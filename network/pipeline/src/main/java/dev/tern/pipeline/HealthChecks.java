package dev.tern.pipeline;

import static dev.tern.openflow.Action.set;
import static dev.tern.openflow.MatchField.IP_DST;
import static dev.tern.openflow.MatchField.IP_SRC;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Packets.unsigned;

import dev.tern.model.LoadBalancer;
import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.MemberCheck;
import dev.tern.universal.ServedPort;
import java.util.List;

/**
 * The way of a {@link MemberCheck} between the services' device and a member, which sees it come
 * from its subnet's gateway. Nothing is tracked, and security groups do not apply.
 */
final class HealthChecks {
  static final int PER_MEMBER = 4;

  /** Above all else in their tables. The member's place is added, to tell its balancers apart. */
  private static final int PRIORITY = 100;

  /**
   * Set in the source ports that Linux and Windows choose, and so in the checker's. A member sees
   * those without it, which tells its answers from those to a guest with the gateway's address.
   */
  private static final Slice HIGH_SOURCE = MatchField.TCP_SRC.slice(15, 1);

  private static final Slice HIGH_DESTINATION = MatchField.TCP_DST.slice(15, 1);
  private static final Match TCP = IP.with(MatchField.IP_PROTO, Packets.TCP);

  private HealthChecks() {}

  static List<Rule> of(
      LoadBalancer balancer,
      LoadBalancer.Member checked,
      Port.Binding here,
      SubnetRecipe.Segment subnet) {
    LoadBalancer.HealthCheck check = balancer.check();
    if (check == null) {
      return List.of();
    }
    LoadBalancer.End member = checked.end();
    int priority = PRIORITY + member.place();
    long alias = ServedPort.alias(member.port(), here.seat());
    long device = unsigned(MemberCheck.DEVICE_IP);
    long gateway = unsigned(subnet.gatewayIp());
    int port = check.portAmong(balancer.listeners());
    Match own = Register.NETWORK.is(subnet.network()).and(Register.ZONE.is(here.zone()));
    Match answer =
        TCP.and(own)
            .with(HIGH_DESTINATION, 0)
            .with(IP_SRC, unsigned(member.ip()))
            .with(IP_DST, gateway)
            .with(MatchField.TCP_SRC, port);
    var note =
        new MemberCheck(
            MemberCheck.id(
                here.seat(),
                member.place(),
                member.port(),
                balancer.key(),
                checked.round(),
                checked.isArrivingAt(here)),
            balancer.tenant(),
            (int) alias,
            member.ip(),
            port,
            check.path());
    return List.of(
        Table.FROM_SERVICES
            .rule(
                priority,
                TCP.with(IP_SRC, device).with(IP_DST, alias),
                Steps.of(
                    List.of(set(HIGH_SOURCE, 0)),
                    GuestServices.toGuest(
                            subnet.gatewayIp(),
                            member.ip(),
                            member.mac(),
                            Register.choose(member.port(), here))
                        .toArray(Action[]::new)),
                note.note())
            .withCookie(MemberCheck.COOKIE),
        Table.FORWARD.rule(priority, answer, Table.TO_SERVICES.call()),
        Table.TO_SERVICES.rule(
            priority,
            answer,
            set(HIGH_DESTINATION, 1),
            set(IP_SRC, alias),
            set(IP_DST, device),
            set(MatchField.ETH_DST, ServedPort.DEVICE_MAC),
            Register.LABEL_MARK.set(ServedPort.MARK),
            Table.TO_INTERFACE.call()),
        // In a subnet with no router, nobody else answers for the gateway.
        Table.ARP_REPLY.rule(
            priority,
            Packets.ARP.and(own).and(Register.MAC.is(0)).with(MatchField.ARP_TPA, gateway),
            Register.IDENTITY.set(Packets.GATEWAY_MAC),
            Table.ARP_REPLY.call()));
  }
}
