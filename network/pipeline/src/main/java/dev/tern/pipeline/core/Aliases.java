package dev.tern.pipeline.core;

import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.RIGHT;

import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.Subnet;
import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import java.util.List;

/**
 * Every port with an IPv6 address has an IPv4 one, which stands for it in {@link Register#ADDRESS}.
 * So both families share the rules for identities, remote groups and next hops. An IPv6 address is
 * looked up from {@link Register#LEFT} and {@link Register#RIGHT}.
 */
public final class Aliases {
  /** The alias of an address that nobody has. It is not 0, which means the way out. */
  public static final long NONE = 0xffff_ffffL;

  private Aliases() {}

  public static List<Action> load(MatchField address) {
    return List.of(LEFT.copyFrom(high(address)), RIGHT.copyFrom(low(address)));
  }

  public static List<Action> load(IpAddress address) {
    return List.of(LEFT.set(address.high()), RIGHT.set(address.low()));
  }

  public static Match loadedWithin(Cidr range) {
    Bits mask = Bits.prefix(range.prefix());
    return Match.ANY
        .with(LEFT.slice().field(), range.first().high(), mask.high())
        .with(RIGHT.slice().field(), range.first().low(), mask.low());
  }

  public static Slice high(MatchField address) {
    return address.slice(Long.SIZE, Long.SIZE);
  }

  public static Slice low(MatchField address) {
    return address.slice(0, Long.SIZE);
  }

  /** Loads the alias that the address has on the {@link Register#NETWORK}. */
  public static List<Action> onNetwork(MatchField address) {
    return Steps.of(load(address), ADDRESS.set(NONE), Table.ALIAS.call());
  }

  /** The same among the subnets of the {@link Register#ROUTER}. It may load another network. */
  public static List<Action> behindRouter(MatchField address) {
    return Steps.of(load(address), ADDRESS.set(NONE), Table.SUBNET6.call());
  }

  public static Rule of(int network, IpAddress address, int alias) {
    return of(network, Cidr.of(address), alias);
  }

  public static Rule of(int network, Cidr addresses, int alias) {
    return Table.ALIAS.rule(
        Register.NETWORK.is(network).and(loadedWithin(addresses)),
        ADDRESS.set(Packets.unsigned(alias)));
  }

  /** A free address of the subnet gets the last of its IPv4 range, which is always free too. */
  public static Rule subnet(Subnet subnet, Cidr prefix) {
    return Table.SUBNET6.rule(
        Register.ROUTER.is(subnet.router()).and(LEFT.is(prefix.first().high())),
        Register.NETWORK.set(subnet.network()),
        ADDRESS.set(Packets.unsigned(subnet.cidr().base() | ~subnet.cidr().mask())),
        Table.ALIAS.call());
  }
}
