package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.Program;
import dev.tern.agent.ovs.RestartNotes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Caps the packets that devices take from their guests, by a filter beside any of Open vSwitch's.
 * That removes the filter whenever it sets a device's policing up, so each call checks them all.
 */
final class PacketCaps {
  private static final String FILTER = " ingress pref 7472";
  private static final Pattern RATE = Pattern.compile("pkts_rate (\\d+)");

  private final Path script;

  /** The names of the devices that may have one. */
  private final RestartNotes capped;

  PacketCaps(LocalSwitch ovs) {
    script = ovs.ownFile("tc");
    capped = new RestartNotes(ovs.ownFile("caps"));
  }

  /** Takes packets a second by the device's name, and lifts all other caps. */
  void set(Map<String, Long> wanted) throws IOException {
    List<String> commands = new ArrayList<>();
    capped.lines().stream()
        .filter(device -> !wanted.containsKey(device))
        .forEach(device -> commands.add("filter del dev " + device + FILTER));
    boolean missing = !inForce(wanted);
    if (missing) {
      wanted.forEach(
          (device, rate) -> {
            commands.add("qdisc add dev " + device + " ingress");
            commands.add("filter del dev " + device + FILTER);
            commands.add(
                "filter add dev %s%s matchall action police pkts_rate %d pkts_burst %d conform-exceed drop/continue"
                    .formatted(device, FILTER, rate, rate / 2));
          });
    }
    List<String> said = run(commands);
    capped.keep(Set.copyOf(wanted.keySet()));
    if (missing && !inForce(wanted)) {
      throw new IOException(
          "tc caps no packets: "
              + String.join(" ", said.subList(Math.max(0, said.size() - 3), said.size())));
    }
  }

  private boolean inForce(Map<String, Long> wanted) throws IOException {
    List<String> shown =
        run(wanted.keySet().stream().map(device -> "filter show dev " + device + FILTER).toList());
    return RATE.matcher(String.join("\n", shown))
        .results()
        .map(rate -> Long.valueOf(rate.group(1)))
        .toList()
        .equals(List.copyOf(wanted.values()));
  }

  /** Gives what it printed. Some commands fail by design, so only the outcome counts. */
  private List<String> run(List<String> commands) throws IOException {
    List<String> said = new ArrayList<>();
    try {
      if (!commands.isEmpty()) {
        Program.run(
            List.of("tc", "-force", "-batch", Files.write(script, commands).toString()), said::add);
      }
    } catch (IOException e) {
      if (said.isEmpty()) {
        throw e;
      }
    }
    return said;
  }
}
