package dev.tern.agent.ovs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class DatabaseMirrorTest {
  @ParameterizedTest
  @CsvSource({
    "'', <unknown>, true",
    "system, 2.17.0, true",
    "netdev, <built-in>, false",
    "'', <built-in>, false",
    "'', '', false"
  })
  void aDatapathIsNotTakenForTheKernelsByItsName(String type, String version, boolean kernel) {
    var row = Map.of("name", "br-int", "datapath_type", type, "datapath_version", version);
    var mirror = new DatabaseMirror();
    mirror.update(
        JsonMapper.shared().valueToTree(Map.of("Bridge", Map.of("id", Map.of("new", row)))));
    assertThat(mirror.bridge("br-int")).extracting(Bridge::onKernel).isEqualTo(kernel);
  }
}
