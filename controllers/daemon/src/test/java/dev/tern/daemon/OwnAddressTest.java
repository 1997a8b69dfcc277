package dev.tern.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.Tuning;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OwnAddressTest {
  private final Map<String, String> hosts = new HashMap<>(Map.of("ctl1", "127.0.1.1"));

  @Test
  void aNameThatIsLoopbackHereIsRefusedBesideOtherMachines() {
    hosts.put("ctl2", "192.0.2.2");
    assertThatThrownBy(this::start)
        .hasMessageContainingAll("ctl1 is 127.0.1.1", "logical-0 on ctl2", "/etc/hosts");
  }

  @Test
  void aMoveWithinTheMachineAsksForARestart() throws IOException {
    OwnAddress address = start();
    assertThat(address.moved()).isEmpty();
    hosts.put("ctl1", "127.0.0.2");
    assertThat(address.moved().orElseThrow()).contains("127.0.1.1", "moved to 127.0.0.2");
  }

  @Test
  void aNameServersMistakeStopsNothing() throws IOException {
    OwnAddress address = start();
    hosts.put("ctl1", "192.0.2.77");
    assertThat(address.moved()).isEmpty();
    hosts.remove("ctl1");
    assertThat(address.moved()).isEmpty();
  }

  @Test
  void aNameWithBothFamiliesStandsForItsIpv4Address() throws IOException {
    hosts.put("ctl1", "127.0.1.1 fe80::1");
    OwnAddress address = start();
    hosts.put("ctl1", "::1");
    assertThat(address.moved()).isEmpty();

    address = start();
    hosts.put("ctl1", "127.0.1.1 ::1");
    assertThat(address.moved().orElseThrow()).contains("moved to 127.0.1.1");
  }

  private OwnAddress start() {
    var self = new Member("input-0", "ctl1", 8400);
    var cluster =
        new ClusterFile(
            ClusterFile.FORMAT,
            "",
            null,
            true,
            List.of(self),
            List.of(new Member("logical-0", "ctl2", 8400)),
            List.of(new Member("chassis-0", "ctl1", 8404)),
            Tuning.DEFAULTS);
    return new OwnAddress(
        cluster,
        self,
        host -> {
          if (!hosts.containsKey(host)) {
            throw new UnknownHostException(host);
          }
          return Stream.of(hosts.get(host).split(" "))
              .map(InetAddress::ofLiteral)
              .toArray(InetAddress[]::new);
        });
  }
}
