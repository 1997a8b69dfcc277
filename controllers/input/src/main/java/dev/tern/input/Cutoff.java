package dev.tern.input;

import dev.tern.config.Catalog;
import dev.tern.config.DryRun;
import dev.tern.config.ResourceName;
import dev.tern.config.UpPorts;
import dev.tern.model.Addresses;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.node.http.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A port that is up, and whose guest a change would take off the network.
 *
 * @param reason follows "the port is up, and"
 */
record Cutoff(String tenant, String name, String reason) {
  static List<Cutoff> of(DryRun run, UpPorts up) {
    Catalog before = run.before();
    List<Cutoff> found = new ArrayList<>();
    for (ConfigRecord record : run.records()) {
      if (record.kind() == Kind.PORT && before.find(Kind.PORT, record.key()) instanceof Port old) {
        String tenant = before.get(Kind.TENANT, old.tenant()).name();
        String reason =
            record instanceof ConfigRecord.Put(Port now) ? reason(old, now) : "would be deleted";
        if (reason != null && up.isUp(new ResourceName(Kind.PORT, tenant, old.name()))) {
          found.add(new Cutoff(tenant, old.name(), reason));
        }
      }
    }
    return found;
  }

  /** The 409 that lists them. */
  static ApiException refusal(List<Cutoff> found) {
    Cutoff first = found.getFirst();
    return new ApiException(
        Response.problem(
            409,
            "port " + first.tenant + "/" + first.name + " is up, and " + first.reason,
            Map.of(
                "type",
                "urn:tern:problem:running",
                "title",
                "It would cut off running guests",
                "cuts_off",
                found)));
  }

  private static @Nullable String reason(Port old, Port now) {
    Port.Binding was = old.binding();
    Port.Binding is = now.binding();
    if (was == null) {
      return null;
    } else if (is == null) {
      return "would be unbound";
    } else if (!now.enabled()) {
      return "would be disabled";
    } else if (is.switchKey() != was.switchKey()
        && !(old.migratingTo() != null && old.migratingTo().switchKey() == is.switchKey())) {
      return "would move to another switch";
    } else if (!Objects.equals(old.ifaceId(), now.ifaceId())) {
      return "would get another iface_id";
    } else if (old.ip() != now.ip()) {
      return "would get the address " + Addresses.ip(now.ip());
    }
    return old.mac() == now.mac() ? null : "would get another MAC address";
  }
}
