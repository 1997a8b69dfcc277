package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.universal.AgentReport;
import dev.tern.universal.Seat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives the bridge the tunnel, the protocols and the {@code fail_mode} that the rules need. */
final class BridgeRepair implements Upkeep.Chore {
  private static final Logger LOG = LoggerFactory.getLogger(BridgeRepair.class);
  private static final String NAME = "tern-tunnel";
  private static final String TYPE = "geneve";
  private static final Map<String, String> OPTIONS = Map.of("remote_ip", "flow", "key", "flow");

  /** Each of these options cuts the tunnel off from its peers, unless it has this value. */
  private static final Map<String, String> DEFAULTS =
      Map.of("dst_port", "6081", "in_key", "flow", "out_key", "flow", "packet_type", "legacy_l2");

  private static final List<String> PROTOCOLS = List.of("OpenFlow10", "OpenFlow12", "OpenFlow15");

  private final LocalSwitch ovs;

  BridgeRepair(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  @Override
  public @Nullable String tend(Bridge bridge) throws IOException {
    Interface tunnel = tunnel(bridge);
    List<String> repairs = repairs(bridge, tunnel);
    if (!repairs.isEmpty()) {
      LOG.warn("mending the bridge: {}", String.join(" ", repairs));
      ovs.vsctl(repairs);
    }
    if (tunnel == null || tunnel.ofport() != Seat.TUNNEL) {
      return AgentReport.NO_TUNNEL
          + " at OpenFlow port "
          + Seat.TUNNEL
          + (tunnel == null || tunnel.error().isEmpty() ? "" : ": " + tunnel.error());
    }
    // A tunnel that names its peer or key gets packets first, on whichever bridge it is.
    return bridge.geneve().stream()
        .filter(each -> each.ofport() > 0 && !each.equals(tunnel))
        .map(each -> "another Geneve port takes its tunnel's traffic: " + each.name())
        .min(String::compareTo)
        .orElse(null);
  }

  private List<String> repairs(Bridge bridge, @Nullable Interface tunnel) {
    List<String> words = new ArrayList<>();
    if (!bridge.failMode().equals("secure")) {
      words.addAll(List.of("--", "set-fail-mode", ovs.bridge(), "secure"));
    }
    if (!bridge.protocols().isEmpty() && !bridge.protocols().containsAll(PROTOCOLS)) {
      words.addAll(List.of("--", "add", "bridge", ovs.bridge(), "protocols"));
      words.addAll(PROTOCOLS);
    }
    for (Interface each : bridge.interfaces()) {
      if (each.request() == Seat.TUNNEL && !each.equals(tunnel)) {
        words.addAll(List.of("--", "clear", "interface", each.uuid(), "ofport_request"));
      }
    }
    if (tunnel == null) {
      words.addAll(List.of("--", "--may-exist", "add-port", ovs.bridge(), NAME));
    }
    if (tunnel == null
        || !tunnel.type().equals(TYPE)
        || !tunnel.options().entrySet().containsAll(OPTIONS.entrySet())
        || tunnel.request() != Seat.TUNNEL) {
      words.addAll(List.of("--", "set", "interface", tunnel == null ? NAME : tunnel.uuid()));
      words.addAll(List.of("type=" + TYPE, "ofport_request=" + Seat.TUNNEL));
      OPTIONS.forEach((key, value) -> words.add("options:" + key + "=" + value));
    }
    if (tunnel != null) {
      DEFAULTS.forEach(
          (key, value) -> {
            if (!tunnel.options().getOrDefault(key, value).equals(value)) {
              words.addAll(List.of("--", "remove", "interface", tunnel.uuid(), "options", key));
            }
          });
    }
    return words;
  }

  /** The interface that is, or is meant to be, the tunnel. */
  private static @Nullable Interface tunnel(Bridge bridge) {
    return Stream.<Predicate<Interface>>of(
            each -> each.type().equals(TYPE) && each.ofport() == Seat.TUNNEL,
            each -> each.name().equals(NAME),
            each -> each.type().equals(TYPE) && "flow".equals(each.options().get("remote_ip")))
        .flatMap(test -> bridge.interfaces().stream().filter(test))
        .findFirst()
        .orElse(null);
  }
}
