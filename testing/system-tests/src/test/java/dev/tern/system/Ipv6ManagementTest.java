package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.cli.Tern;
import dev.tern.launcher.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Controllers, commands and a real switch that reach each other by IPv6 alone, over TLS. */
class Ipv6ManagementTest {
  private static final Path RELEASE = Cli.ROOT.resolve("packaging/release");
  private static final String CLASSES = System.getProperty("java.class.path");
  private static final String DATAPATH = "0000000000000001";
  private static final String TUNNEL = "100.64.0.1";

  private final Ports ports = Ports.reserve(30);
  private final List<Process> processes = new ArrayList<>();

  @TempDir Path dir;

  @AfterEach
  void stop() {
    List<ProcessHandle> all = new ArrayList<>();
    for (Process process : processes) {
      all.add(process.toHandle());
      all.addAll(process.descendants().toList());
    }
    all.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    ports.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[::1]", "six.test"})
  void aChangeIsInstalled(String host) throws Exception {
    assumeTrue(
        NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null, "needs IPv6");
    Files.writeString(dir.resolve("hosts"), "::1 six.test\n");
    String two = host + "," + host;
    String cluster = "--cluster=" + dir.resolve("deployment.json");
    Cli.run(
            "init",
            "--dir=" + dir,
            "--base-port=" + ports.base(),
            "--inputs=" + host,
            "--logical=" + two,
            "--chassis=" + two)
        .ok();
    Cli.run("certs", cluster, "--switch=hv-0").ok();
    int port = ports.base() + 25;
    startSwitch("pssl:" + port + ":[::1]");
    tern("input-0", "input", cluster, "--name=input-0", "--data=" + dir.resolve("data"), "--found");
    for (String name : List.of("logical-0", "logical-1", "chassis-0", "chassis-1")) {
      tern(name, name.replaceFirst("-.*", ""), cluster, "--name=" + name);
    }

    String change =
        "{kind: switch, name: hv-0, address: 'ssl:%s:%d', datapath_id: '%s', tunnel_ip: %s}"
            .formatted(host, port, DATAPATH, TUNNEL);
    Path file = Files.writeString(dir.resolve("change.yaml"), change);
    assertThat(command("apply", "-f" + file, "--wait", "--timeout=90s")).contains("and installed.");
    assertThat(command("status")).containsPattern("chassis-\\d +chassis +ready");
  }

  private void startSwitch(String listener) throws IOException {
    Path own = Files.createDirectory(dir.resolve("hv-0"));
    start(
        "hv-0",
        List.of(
            "env",
            "TERN_CLASSPATH=" + CLASSES,
            RELEASE + "/libexec/ovs-switch",
            own.toString(),
            listener,
            DATAPATH,
            dir + "/tls",
            TUNNEL,
            "",
            "--pidfile=" + own.resolve("ovs-vswitchd.pid"),
            "--enable-dummy=system",
            "--disable-system",
            "--disable-system-route"));
  }

  private String command(String... words) throws Exception {
    assertThat(tern("command", words).waitFor(Duration.ofMinutes(3))).isTrue();
    return Files.readString(dir.resolve("command.log"));
  }

  /** With the release's own options, which is where IPv6 can be switched off. */
  private Process tern(String log, String... words) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "@" + RELEASE + "/jvm/common.options",
                "@" + RELEASE + "/jvm/brief.options",
                "-Djdk.net.hosts.file=" + dir.resolve("hosts"),
                "-cp",
                CLASSES,
                Tern.class.getName()));
    command.addAll(List.of(words));
    return start(log, command);
  }

  private Process start(String log, List<String> command) throws IOException {
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("TERN_DIR", dir.toString());
    processes.add(builder.redirectOutput(dir.resolve(log + ".log").toFile()).start());
    return processes.getLast();
  }
}
