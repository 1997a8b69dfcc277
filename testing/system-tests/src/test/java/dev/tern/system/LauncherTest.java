package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.Ports;
import dev.tern.launcher.Processes;
import dev.tern.node.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class LauncherTest {
  @TempDir Path dir;

  @Test
  void aClusterIsDescribedStoppedAndResumed() throws IOException {
    try (var cluster =
        TestCluster.start(dir.resolve("a folder's name"), 3, "--logical=1", "--chassis=1")) {
      cluster
          .client()
          .changeAndWait(List.of(Map.of("op", "put", "kind", "tenant", "name", "kept")));
      // A switch that is not the cluster's own, and is away, must not hold up the next start.
      cluster
          .client()
          .change(
              List.of(
                  Map.of(
                      "op",
                      "put",
                      "kind",
                      "switch",
                      "name",
                      "away",
                      "address",
                      "tcp:127.0.0.1:" + cluster.sparePort(),
                      "datapath_id",
                      "00000000000000ff",
                      "tunnel_ip",
                      "100.64.9.9")));
      Path file = cluster.local().dir().resolve("cluster.json");
      JsonNode described = Json.MAPPER.readTree(file);
      assertThat(Files.getPosixFilePermissions(file))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      assertThat(described.path("nodes").valueStream().map(node -> node.path("role").asString()))
          .containsExactly(
              "input", "input", "input", "logical", "chassis", "switch", "switch", "switch");
      assertThat(described.toString()).doesNotContain("--found");
      assertThat(cluster.cli("status").ok().out()).contains("leader", "chassis-0");

      // A node that someone else restarts, from its recorded command, is still the cluster's.
      Node logical = cluster.local().node("logical-0");
      Processes.kill(List.of(logical));
      new ProcessBuilder(logical.command())
          .redirectErrorStream(true)
          .redirectOutput(dir.resolve("by-hand").toFile())
          .start();
      cluster.cli("chaos", "pause", "hv-1").ok();
      assertThat(cluster.cli("down", "-o", "json").json().path("stopped").asInt()).isEqualTo(8);
      assertThat(Processes.running(cluster.local().nodes())).isEmpty();

      for (String words : List.of("upgrade", "resize --logical=3 --chassis=3", "chaos roll")) {
        assertThat(cluster.cli(words.split(" ", -1)).err()).contains("is not running", "tern up");
      }

      Cli.Result reshaped = cluster.cli("up", "--switches=4");
      assertThat(reshaped.exitCode()).isEqualTo(2);
      assertThat(reshaped.err()).contains("--switches 3");
      // As if another release had made the folder, with a switch that is of no use to this one.
      String program = cluster.local().node("hv-0").command().getFirst();
      Files.writeString(file, Files.readString(file).replace(program, "/bin/false"));
      cluster.cli("up").ok();
      assertThat(cluster.client().get("/v1/tenants/kept").path("name").asString())
          .isEqualTo("kept");
    }
  }

  @Test
  void aTakenPortIsNamedAndNothingIsLeft() throws IOException {
    try (Ports ports = Ports.reserve(410);
        var taken = new ServerSocket(ports.base() + 401, 1, InetAddress.getLoopbackAddress())) {
      Cli.Result up = Cli.run("up", "--dir=" + dir, "--base-port=" + ports.base());

      assertThat(up.exitCode()).isEqualTo(1);
      assertThat(up.err()).contains("hv-1", ":" + taken.getLocalPort());
      assertThat(dir).isEmptyDirectory();
    }
  }

  @Test
  void aNodeThatCannotStartStopsTheRest() {
    Cli.Result up =
        Cli.run("up", "--dir=" + dir, "--base-port=0", "--small", "--jvm=input:-XX:+NoSuchOption");

    assertThat(up.exitCode()).isEqualTo(1);
    // All three fail, in any order. The output shown is that of the one named.
    assertThat(up.err())
        .containsPattern("(input-[012]) ended.*/\\1\\.log")
        .contains("NoSuchOption");
    assertThat(Processes.running(LocalCluster.open(dir).nodes())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      cp input-0.key logical-0.key                | logical-0.key does not belong to the certificate
      openssl genpkey -algorithm RSA >logical-0.key | logical-0.key does not belong to the certificate
      cp logical-0.pem logical-0.key              | logical-0.key is not a PEM key
      FUTURE | logical-0.pem is not valid before 2049-01
      """)
  void aNodeWhoseTlsFilesCannotWorkSaysWhy(String slip, String cause) throws Exception {
    String host = "192.0.2.1"; // Never dialed or bound: the node stops before that.
    Cli.run("init", "--dir=" + dir, "--inputs=" + host, "--logical=" + host, "--chassis=" + host)
        .ok();
    String future =
        """
        %s/bin/keytool -genkeypair -keyalg EC -dname CN=logical-0 -startdate 2049/01/02 STORE &&
        %<s/bin/keytool -exportcert -rfc STORE >logical-0.pem"""
            .formatted(System.getProperty("java.home"))
            .replace("STORE", "-keystore store -storepass secret");
    var shell = new ProcessBuilder("sh", "-c", slip.replace("FUTURE", future));
    assertThat(shell.directory(dir.resolve("tls").toFile()).start().waitFor()).isZero();

    Cli.Result node =
        Cli.run("logical", "--cluster=" + dir.resolve("deployment.json"), "--name=logical-0");
    assertThat(node.exitCode()).isEqualTo(2);
    assertThat(node.err()).contains(cause);
  }

  @Test
  void offLoopbackANodeNeedsTlsOrLeaveToGoWithout() throws IOException {
    String host = "192.0.2.1"; // Never dialed or bound: the node stops before that.
    Cli.run("init", "--dir=" + dir, "--inputs=" + host, "--logical=" + host, "--chassis=" + host)
        .ok();
    Path file = dir.resolve("deployment.json");
    assertThat(dir.resolve("tls/logical-0.key")).exists();
    Files.writeString(file, Files.readString(file).replaceFirst("\"tls\" : \"tls\",", ""));

    Cli.Result node = Cli.run("logical", "--cluster=" + file, "--name=logical-0");
    assertThat(node.exitCode()).isEqualTo(2);
    assertThat(node.err()).contains("off loopback", "plaintext");
  }
}
