package dev.tern.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.Role;
import dev.tern.launcher.Waiting;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of docs/operations.md for certificates, with two real switches. */
class CertificateLifeTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final String EXPIRY = "tern_certificate_expiry_timestamp_seconds";

  @TempDir Path dir;
  private TestCluster cluster;
  private Path tls;

  @BeforeEach
  void start() {
    cluster = TestCluster.start(dir, 0, "--tls", "--ovs=2");
    tls = dir.resolve(Deployment.TLS_FOLDER);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anEndIsAnnouncedAndNamedAndASwitchCannotPassForAnother() throws Exception {
    List<Node> logical = cluster.select("logical-0");
    shorten("logical-0", 5);
    shorten("hv-0", 3);
    shorten("input-0", 5);
    cluster.chaos().restart(cluster.select("logical-0", "hv-0", "input-0"));
    awaitStatus("the certificate of logical-0 expires on");
    awaitStatus("the certificate of switch hv-0 expires on");
    try (var first = new TernClient(cluster.local().access().only(0), LIMIT)) {
      assertThat(first.get("/v1/status").toString())
          .contains("the certificate of input-0 expires on");
    }
    assertThat(daysLeft(logical)).isEqualTo(4);
    assertThat(Waiting.until(LIMIT, () -> daysLeft(cluster.select("chassis-0")) == 2)).isTrue();
    assertThat(Path.of(cluster.select("chassis-0").getFirst().output()))
        .content()
        .contains("the certificate of switch hv-0 expires on");

    shorten("logical-0", 0);
    Pause.sleep(Duration.ofSeconds(1));
    cluster.chaos().inflict(Fault.KILL, logical);
    Process refused = new ProcessBuilder(logical.getFirst().command()).start();
    assertThat(refused.getErrorStream())
        .asString(UTF_8)
        .contains("the certificate of logical-0 expired on");
    assertThat(refused.waitFor()).isNotZero();

    certs("--renew");
    cluster.chaos().restart(logical);
    assertThat(daysLeft(logical)).isGreaterThan(3600);

    for (String end : List.of(".pem", ".key")) {
      Files.copy(
          tls.resolve("hv-0" + end),
          tls.resolve("hv-1" + end),
          StandardCopyOption.REPLACE_EXISTING);
    }
    cluster.chaos().inflict(Fault.KILL, cluster.select("hv-1"), Duration.ZERO);
    awaitStatus("its certificate is that of hv-0");
  }

  @Test
  void controllersTakeUpRenewedCertificatesWithNoRestart() throws Exception {
    List<Node> renewed = cluster.select("input-0", "logical-0");
    shorten("input-0", 5);
    shorten("logical-0", 5);
    cluster.chaos().restart(renewed);
    awaitStatus("the certificate of logical-0 expires on");

    assertThat(certs("--renew")).contains("with no restart").doesNotContain("one at a time");
    for (Node node : renewed) {
      assertThat(Waiting.until(LIMIT, () -> daysLeft(List.of(node)) > 3600)).isTrue();
      String lastsAYear =
          "openssl s_client -connect $0 </dev/null | openssl x509 -noout -checkend 31536000";
      for (int port : List.of(node.port(), node.port() + 1)) {
        var openssl = new ProcessBuilder("sh", "-c", lastsAYear, node.host() + ":" + port);
        assertThat(openssl.start().waitFor()).as("port %d of %s", port, node.name()).isZero();
      }
    }
    assertThat(Waiting.until(LIMIT, () -> !cluster.cli("status").out().contains("expires on")))
        .isTrue();
  }

  @Test
  void soTheyDoTheAuthoritysAndLongBeforeTheEnd() throws Exception {
    List<Node> input = cluster.select("input-0");
    shorten("input-0", 1000);
    run("openssl x509 -in ca.pem -key ca.key -days 5 -out short && mv short ca.pem");
    cluster.chaos().restart(cluster.local().nodes(Role.INPUT));
    awaitStatus("the certificate of the authority expires on");

    certs("--renew");
    assertThat(Waiting.until(LIMIT, () -> daysLeft(input) > 3600)).isTrue();
    assertThat(Waiting.until(LIMIT, () -> !cluster.cli("status").out().contains("expires on")))
        .isTrue();
  }

  @Test
  void aWrongRenewalIsNamedAndNotTakenUp() throws Exception {
    List<Node> logical = cluster.select("logical-0");
    shorten("logical-0", 5);
    cluster.chaos().restart(logical);
    run(
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=other -keyout other.key -out other.pem"
            + " && openssl x509 -req -copy_extensions copy -in request -CA other.pem -CAkey other.key"
            + " -days 5000 -out wrong && mv logical-0.pem right && mv wrong logical-0.pem");
    Path log = Path.of(logical.getFirst().output());
    BooleanSupplier named =
        () -> {
          assertThat(daysLeft(logical)).isEqualTo(4);
          return Assertions.contentOf(log.toFile()).contains("is not signed by the authority");
        };
    assertThat(Waiting.until(LIMIT, named)).isTrue();

    run("mv right logical-0.pem");
    certs("--renew");
    assertThat(Waiting.until(LIMIT, () -> daysLeft(logical) > 3600)).isTrue();
  }

  private void run(String script) throws Exception {
    var shell = new ProcessBuilder("sh", "-c", script).directory(tls.toFile());
    assertThat(shell.start().waitFor()).as(script).isZero();
  }

  /** Open vSwitch by itself takes up no certificate that arrives after its key. */
  @Test
  void aSwitchTakesUpItsCertificateOrSaysWhyNot() throws Exception {
    Path key = tls.resolve("hv-0.key");
    byte[] own = Files.readAllBytes(key);
    Files.write(key, Files.readAllBytes(tls.resolve("hv-1.key")));
    awaitStatus("its key and certificate are no pair");
    Files.write(key, own);
    BooleanSupplier clean =
        () -> cluster.client().get("/v1/status").path("lagging_switches").isEmpty();
    assertThat(Waiting.until(LIMIT, clean)).isTrue();

    shorten("hv-0", 3);
    List<Node> chassis = cluster.select("chassis-0");
    BooleanSupplier shown =
        () -> {
          cluster.chaos().restart(chassis);
          return Waiting.until(Duration.ofSeconds(5), () -> daysLeft(chassis) == 2);
        };
    assertThat(Waiting.until(LIMIT, shown)).isTrue();

    certs("--renew");
    assertThat(Waiting.until(LIMIT, () -> daysLeft(chassis) > 3600))
        .as("the controller learns of a renewal with no restart")
        .isTrue();
  }

  /** Switches are not restarted, so they must pick the files up by themselves. */
  @OnRequest
  @Test
  void theAuthorityIsReplacedWhileChangesFlow() throws IOException {
    var ledger = new Ledger(cluster.client());
    for (String step : List.of("add", "sign", "retire")) {
      certs("--replace-authority", step);
      try (var client = new TernClient(cluster.local().access(), LIMIT)) {
        ledger = new Ledger(client, ledger);
        ledger.writeDuring(() -> cluster.chaos().roll(cluster.local().controllers()));
        long saved = client.get("/v1/status").path("committed").asLong();
        assertThat(
                Waiting.until(
                    LIMIT,
                    () -> {
                      var status = client.get("/v1/status");
                      return status.path("installed").asLong() >= saved
                          && status.path("lagging_switches").isEmpty();
                    }))
            .as(() -> step + ": " + client.get("/v1/status"))
            .isTrue();
        ledger.check(client);
      }
    }
  }

  /** As when it still lists the tier of a release that was given up. */
  @Test
  void aFileThatLacksARunningControllerRevokesNothing() throws Exception {
    Path file = dir.resolve(Deployment.FILE);
    Files.writeString(file, Files.readString(file).replace("chassis-0", "chassis-7"));
    var refused = Cli.run("certs", "--cluster", file.toString(), "--revoke-former");
    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.err()).contains("the cluster uses chassis-0");
    assertThat(tls.resolve("chassis-0.key")).exists();
  }

  private String certs(String... options) {
    var words =
        new ArrayList<>(List.of("certs", "--cluster", dir.resolve(Deployment.FILE).toString()));
    words.addAll(List.of(options));
    return Cli.run(words.toArray(String[]::new)).ok().out();
  }

  private void shorten(String name, int days) throws Exception {
    String script =
        "openssl x509 -x509toreq -copy_extensions copy -in $0.pem -key $0.key -out request && openssl x509"
            + " -req -copy_extensions copy -in request -CA ca.pem -CAkey ca.key -days $1 -out $0.pem";
    var openssl = new ProcessBuilder("sh", "-c", script, name, Integer.toString(days));
    assertThat(openssl.directory(tls.toFile()).start().waitFor()).isZero();
  }

  private long daysLeft(List<Node> node) {
    Instant end = Instant.ofEpochSecond(cluster.metric(node, EXPIRY));
    return Duration.between(Instant.now(), end).toDays();
  }

  private void awaitStatus(String words) {
    assertThat(Waiting.until(LIMIT, () -> cluster.cli("status").out().contains(words)))
        .as(() -> words + " in " + cluster.cli("status").out())
        .isTrue();
  }
}
