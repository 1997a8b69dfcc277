package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.LocalSwitch;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Notes in each tap's or veth's row the boot in which its label was seen. The row outlasts a boot
 * and the device does not, so the next agent knows that the label is not for one of that name.
 */
final class SeenLabels implements Upkeep.Chore {
  private final LocalSwitch ovs;

  SeenLabels(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  @Override
  public @Nullable String tend(Bridge bridge) throws IOException {
    Map<String, String> sightings =
        bridge.interfaces().stream()
            .filter(row -> row.isGuestsDevice() && row.virtual() && row.seenInBoot().isEmpty())
            .collect(Collectors.toMap(Interface::uuid, row -> row.sighting(LocalSwitch.BOOT)));
    if (!sightings.isEmpty()) {
      ovs.setExternalId(Interface.SEEN, sightings);
    }
    return null;
  }
}
