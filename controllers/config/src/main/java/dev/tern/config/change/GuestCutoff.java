package dev.tern.config.change;

import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.store.Store;
import dev.tern.model.Addresses;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Port.Binding;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A port that is running, and whose guest a change would take off the network. One that is
 * migrating is running while it is plugged in at either end.
 *
 * @param reason follows "the port is running, and"
 */
public record GuestCutoff(String tenant, String name, String reason) {
  /**
   * Why the change cuts the port off, or null.
   *
   * @param now null if it is deleted
   * @param store holds the change's end state
   * @param running whether the guest is plugged in there
   * @param blind takes every migrating port to be plugged in at both ends, as old entries did
   */
  static @Nullable String reason(
      Port old,
      @Nullable Port now,
      Store store,
      Predicate<@Nullable Binding> running,
      boolean blind) {
    Binding was = old.binding();
    Binding to = old.migratingTo();
    boolean arrived = blind ? to != null : running.test(to);
    if (was == null || !(running.test(was) || arrived)) {
      return null;
    }
    if (now == null) {
      return "would be deleted";
    }
    Binding is = now.binding();
    if (is == null) {
      return "would be unbound";
    } else if (!now.enabled() && (old.enabled() || to == null)) {
      return "would be disabled";
    } else if (is.switchKey() != was.switchKey()
        && !(to != null && to.switchKey() == is.switchKey())) {
      return "would move to another switch";
    } else if (is.switchKey() != was.switchKey() && !arrived) {
      return "would end its migration before it is plugged in at the destination";
    } else if (to != null
        && now.bindings().stream().noneMatch(at -> at.switchKey() == to.switchKey())
        && (running.test(to) || !store.has(Kind.SWITCH, to.switchKey()))) {
      return "would lose the switch that it is migrating to";
    } else if (!Objects.equals(old.ifaceId(), now.ifaceId())) {
      return "would get another iface_id";
    } else if (old.ip() != now.ip()) {
      return "would get the address " + Addresses.ip(now.ip());
    } else if (old.ip6() != null && !old.ip6().equals(now.ip6())) {
      return "would lose the address " + old.ip6();
    }
    return old.mac() == now.mac() ? null : "would get another MAC address";
  }

  /** Whether it is listed only because its switch is {@link GuestSight#UNHEARD}. */
  public boolean unheard() {
    return reason.endsWith(GuestSight.UNHEARD.remark);
  }

  /** The 409 that lists them. There must be one at least. */
  public static Problem problem(List<GuestCutoff> found) {
    GuestCutoff first = found.getFirst();
    return new Refusal(
            Problem.Code.RUNNING,
            "port " + first.tenant + "/" + first.name + " is running, and " + first.reason)
        .problem()
        .with("cuts_off", found);
  }
}
