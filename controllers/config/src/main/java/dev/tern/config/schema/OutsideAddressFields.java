package dev.tern.config.schema;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.KindFields;
import dev.tern.config.field.Loss;
import dev.tern.model.Addresses;
import dev.tern.model.Kind;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Resource;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.List;

/** What the kinds that have an {@link OutsideAddress} share. */
public final class OutsideAddressFields {
  /** In an external network, whose physical router has one too. */
  public static final Unique ADDRESSES = new Unique("ip", ip -> Addresses.ip((int) ip));

  private OutsideAddressFields() {}

  static <R extends Resource> Field<String> gatewaySwitch(KindFields<R> in, int id) {
    return in.reference(
            id,
            "gateway_switch",
            Kind.SWITCH,
            saved ->
                saved.bindings().isEmpty()
                    ? Resource.NO_KEY
                    : saved.bindings().getFirst().switchKey())
        .is(Dependants.NONE, Allocation.CHOSEN, Loss.never())
        .since(FeatureLevel.GUESTS)
        .derived()
        .operatorsOnly()
        .about("The switch that translates its addresses.");
  }

  /** The list may be added to. */
  static List<Claim> claims(OutsideAddress outsideAddress) {
    List<Claim> claims = new ArrayList<>(3);
    claims.add(ADDRESSES.claim(outsideAddress.network(), outsideAddress.ip()));
    outsideAddress
        .bindings()
        .forEach(at -> claims.add(PortSchema.SEATS.claim(at.switchKey(), at.seat())));
    return claims;
  }
}
