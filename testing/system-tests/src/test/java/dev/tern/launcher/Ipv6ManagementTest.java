package dev.tern.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.daemon.Daemon;
import dev.tern.system.Cli;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Controllers, a command and a real switch that reach each other by IPv6 alone, over TLS. */
class Ipv6ManagementTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"[::1]", "six.test"})
  void aChangeIsInstalled(String host) throws Exception {
    assumeTrue(
        NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null, "needs IPv6");
    Files.writeString(dir.resolve("hosts"), "::1 six.test\n");
    var processes = new ArrayList<Process>();
    var switches = new ArrayList<Node>();
    try (var ports = Ports.reserve(30)) {
      String two = host + "," + host;
      Cli.run(
              "init",
              "--dir=" + dir,
              "--base-port=" + ports.base(),
              "--inputs=" + host,
              "--logical=" + two,
              "--chassis=" + two)
          .ok();
      var range =
          new OvsRange(0, 1, Sites.one("::1", null), ports.base() + 25, dir, dir.resolve("tls"));
      range.issueCertificates();
      Files.createDirectory(dir.resolve("hv-0"));
      try {
        switches.addAll(Processes.start(range.nodes()));
        processes.add(controller("input-0", "--data=" + dir.resolve("input-0"), "--found"));
        for (String name : List.of("logical-0", "logical-1", "chassis-0", "chassis-1")) {
          processes.add(controller(name));
        }
        Path change =
            Files.writeString(
                dir.resolve("change.yaml"),
                "{kind: switch, name: hv-0, address: 'ssl:%s:%d', datapath_id: '%s', tunnel_ip: %s}"
                    .formatted(
                        host,
                        ports.base() + 25,
                        SwitchRange.datapathId(0),
                        SwitchRange.tunnelIp(0)));
        Process apply =
            java(
                "apply",
                "dev.tern.cli.Tern",
                List.of(
                    "apply", "--dir=" + dir, "-f", change.toString(), "--wait", "--timeout=90s"));
        processes.add(apply);
        assertThat(apply.waitFor(Duration.ofMinutes(3))).isTrue();
        assertThat(dir.resolve("apply.log")).content().contains("and installed.");

        Process status = java("status", "dev.tern.cli.Tern", List.of("status", "--dir=" + dir));
        processes.add(status);
        assertThat(status.waitFor()).isZero();
        assertThat(dir.resolve("status.log"))
            .content()
            .containsPattern("chassis-\\d +chassis +ready");
      } finally {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        Processes.stop(switches);
      }
    }
  }

  private Process controller(String name, String... more) throws IOException {
    var arguments =
        new ArrayList<>(
            List.of(
                name.replaceFirst("-.*", ""),
                "--name=" + name,
                "--cluster=" + dir.resolve(Deployment.FILE)));
    arguments.addAll(List.of(more));
    return java(name, Daemon.class.getName(), arguments);
  }

  /** With the release's own options, which is where IPv6 can be switched off. */
  private Process java(String name, String main, List<String> arguments) throws IOException {
    var command =
        Installation.tern(
            "brief", List.of("-Djdk.net.hosts.file=" + dir.resolve("hosts")), arguments);
    command.set(command.indexOf(Daemon.class.getName()), main);
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve(name + ".log").toFile())
        .start();
  }
}
