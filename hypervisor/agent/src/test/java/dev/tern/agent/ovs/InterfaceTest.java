package dev.tern.agent.ovs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InterfaceTest {
  private static String deadUplink(String type, int ifindex) {
    String row =
        """
        {"name": "out", "type": "%s", "ifindex": %d, "ofport": 1, "link_state": "down",
         "external_ids": ["map", [["iface-id", "uplink/public"]]]}
        """
            .formatted(type, ifindex);
    return Interface.read("row", Json.MAPPER.readTree(row)).deadUplink();
  }

  @Test
  void anUplinkHasNoLinkOnlyIfTheSwitchCanSeeThat() {
    assertThat(deadUplink("", 0)).isEqualTo("uplink/public");
    assertThat(deadUplink("tap", 7)).isEqualTo("uplink/public");
    assertThat(deadUplink("tap", 0)).isEmpty();
    assertThat(deadUplink("internal", 0)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"802.1Q VLAN Support, false, true", "ixgbe, false, false", "ixgbe, True, true"})
  void aVlanDeviceIsTaggedAndAnotherOnlyByTheOperatorsWord(
      String driver, String word, boolean tagged) {
    String row =
        """
        {"name": "eth2", "type": "", "ifindex": 4, "ofport": 1, "link_state": "up",
         "status": ["map", [["driver_name", "%s"]]],
         "external_ids": ["map", [["iface-id", "uplink/public"], ["tern-tagged", "%s"]]]}
        """
            .formatted(driver, word);
    assertThat(Interface.read("row", Json.MAPPER.readTree(row)).tagged()).isEqualTo(tagged);
  }
}
