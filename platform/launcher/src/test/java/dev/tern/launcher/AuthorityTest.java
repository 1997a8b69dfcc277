package dev.tern.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.client.ApiAccess;
import dev.tern.node.Member;
import dev.tern.node.Tls;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.bouncycastle.cert.X509CertificateHolder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AuthorityTest {
  @TempDir Path dir;
  private Authority authority;

  @BeforeEach
  void issue() {
    authority = Authority.open(dir);
    authority.issue(new Member("by-name", "one.example", 8400), Role.INPUT);
    authority.issue(new Member("by-address", "192.0.2.7", 8400), Role.CHASSIS);
    authority.issueToSwitchIfMissing("one.example");
  }

  @Test
  void controllersKnowEachOtherByHost() {
    assertThat(shakeHands(files("by-address").client(), "one.example", files("by-name"))).isTrue();
    assertThat(shakeHands(files("by-name").client(), "192.0.2.7", files("by-address"))).isTrue();
    assertThat(shakeHands(files("by-name").client(), "192.0.2.8", files("by-address"))).isFalse();
  }

  @Test
  void aHostNameMayEndInADot() {
    authority.issue(new Member("dotted", "two.example.", 8400), Role.INPUT);
    assertThat(shakeHands(files("by-name").client(), "two.example.", files("dotted"))).isTrue();
    var typed = new ApiAccess(List.of(URI.create("https://two.example.:8400")), "t", null);
    assertThat(typed.api()).containsExactly(URI.create("https://two.example:8400"));
  }

  @Test
  void aSwitchCanBeDialedButCannotActAsAController() {
    Tls hypervisor = files("one.example");
    assertThat(shakeHands(files("by-name").switchClient(), "192.0.2.9", hypervisor)).isTrue();
    assertThat(shakeHands(hypervisor.client(), "one.example", files("by-name"))).isFalse();
    assertThat(shakeHands(files("by-address").client(), "one.example", hypervisor)).isFalse();
  }

  @Test
  void aControllerThatMovesGetsACertificateForItsNewHostAndTheSameKey() throws IOException {
    String key = Files.readString(dir.resolve("by-name.key"));
    assertThat(authority.issue(new Member("by-name", "two.example", 8400), Role.INPUT)).isTrue();
    assertThat(shakeHands(files("by-address").client(), "two.example", files("by-name"))).isTrue();
    assertThat(dir.resolve("by-name.key")).hasContent(key);
    assertThatThrownBy(() -> authority.issue(new Member("one.example", "h", 1), Role.CHASSIS))
        .hasMessageContaining("is a switch's name");
  }

  /** Earlier releases gave all keys of a name one subject. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovedControllerIsLetInNowhereThoughItsNameIsUsedAgain(
      boolean ofAnEarlierRelease, @TempDir Path thief) throws Exception {
    Tls own = files("by-address");
    if (ofAnEarlierRelease) {
      var claim =
          Signer.Claim.of(Pem.read(own.certificate(), X509CertificateHolder.class).getFirst());
      var signer =
          Signer.of(dir.resolve("ca.key"), Pem.read(own.authority(), X509CertificateHolder.class));
      var plain =
          new Signer.Claim(Subjects.plain("by-address"), claim.publicKey(), claim.extensions());
      Pem.write(own.certificate(), List.of(signer.sign(plain, Duration.ofDays(1))));
    }
    var stolen =
        new Tls(
            Files.copy(own.authority(), thief.resolve("ca")),
            Files.copy(own.certificate(), thief.resolve("pem")),
            Files.copy(own.key(), thief.resolve("key")));
    assertThat(openSslLetsIn(stolen)).isTrue();

    Authority.revoke(dir, "by-address");
    authority.issue(new Member("by-address", "192.0.2.7", 8400), Role.CHASSIS);
    authority.issue(new Member("former", "192.0.2.8", 8400), Role.INPUT);
    assertThat(Authority.revokeInputsExcept(dir, List.of("by-name"))).containsExactly("former");

    Tls listener = revoking(files("by-name"));
    assertThat(openSslLetsIn(revoking(stolen))).isFalse();
    assertThat(shakeHands(stolen.client(), "one.example", listener)).isFalse();
    assertThat(shakeHands(listener.client(), "192.0.2.7", stolen)).isFalse();
    assertThat(openSslLetsIn(revoking(own))).isTrue();
    assertThat(shakeHands(own.client(), "one.example", listener)).isTrue();
    assertThat(own.authority()).as("the clients' file").hasSameBinaryContentAs(stolen.authority());
    assertThat(Authority.hasOnlyRevoked(dir, "former")).isTrue();
    assertThat(Authority.hasOnlyRevoked(dir, "by-address")).isFalse();

    List<Runnable> replacement =
        List.of(
            authority::addSuccessor,
            () -> authority.handOver(List.of("by-address")),
            authority::retirePredecessor);
    for (Runnable step : replacement) {
      step.run();
      assertThat(openSslLetsIn(revoking(stolen))).isFalse();
      assertThat(openSslLetsIn(revoking(own))).isTrue();
    }
  }

  @Test
  void aRevocationWaitsForTheAuthoritysKey(@TempDir Path safe) throws Exception {
    Tls own = files("by-address");
    var stolen =
        new Tls(own.authority(), Files.copy(own.certificate(), safe.resolve("pem")), own.key());
    Files.move(dir.resolve("ca.key"), safe.resolve("ca.key"));
    Authority.revoke(dir, "by-address");
    assertThat(Authority.afterRevoking(dir)).contains("put ca.key back");

    Files.move(safe.resolve("ca.key"), dir.resolve("ca.key"));
    assertThat(Authority.afterRevoking(dir)).doesNotContain("ca.key");
    assertThat(openSslLetsIn(revoking(stolen))).isFalse();
  }

  @Test
  void aNodeRemovedInMidReplacementLosesTheCertificatesOfBothAuthorities(@TempDir Path thief)
      throws Exception {
    Tls own = files("by-address");
    authority.addSuccessor();
    Path older = Files.copy(own.certificate(), thief.resolve("older"));
    authority.handOver(List.of("by-address"));
    Path newer = Files.copy(own.certificate(), thief.resolve("newer"));

    List<Runnable> steps =
        List.of(() -> Authority.revoke(dir, "by-address"), authority::retirePredecessor);
    for (Runnable step : steps) {
      step.run();
      for (Path stolen : List.of(newer, older)) {
        assertThat(openSslLetsIn(revoking(new Tls(own.authority(), stolen, own.key()))))
            .as("%s", stolen)
            .isFalse();
      }
    }
    assertThat(dir.resolve("ca.key.former")).doesNotExist();
  }

  @Test
  void aRetiredTierIsRevokedButNoSwitch() {
    assertThat(authority.revokeExcept(List.of("by-name"))).containsExactly("by-address");
    assertThat(Authority.hasOnlyRevoked(dir, "by-address")).isTrue();
  }

  private Tls revoking(Tls node) {
    return new Tls(dir.resolve(Revoked.FILE), node.certificate(), node.key());
  }

  private static boolean openSslLetsIn(Tls caller) throws Exception {
    var verify =
        new ProcessBuilder(
            "openssl",
            "verify",
            "-CAfile",
            caller.authority().toString(),
            "-purpose",
            "sslclient",
            caller.certificate().toString());
    return verify.start().waitFor() == 0;
  }

  /** Open vSwitch checks nothing of a caller but what OpenSSL does. */
  @ParameterizedTest
  @EnumSource(names = {"INPUT", "LOGICAL", "CHASSIS"})
  void onlyAChassisControllerIsLetInByOpenSsl(Role role) throws Exception {
    // Earlier releases made this kind for all.
    authority.issue(new Member("caller", "192.0.2.9", 8400), Role.CHASSIS);
    authority.issue(new Member("caller", "192.0.2.9", 8400), role);
    assertThat(openSslLetsIn(files("caller"))).isEqualTo(role == Role.CHASSIS);
    assertThat(shakeHands(files("caller").client(), "one.example", files("by-name"))).isTrue();
  }

  @Test
  void anAuthorityWhoseCertificateIsMissingKeepsItsKey() throws IOException {
    String key = Files.readString(dir.resolve("ca.key"));
    Files.delete(dir.resolve("ca.pem"));
    assertThatThrownBy(() -> Authority.open(dir)).hasMessageContaining("no ca.pem");
    assertThat(dir.resolve("ca.key")).hasContent(key);
  }

  @Test
  void keysArePrivateAndNeverReplaced() throws IOException {
    String before =
        Files.readString(dir.resolve("ca.key")) + Files.readString(dir.resolve("by-name.key"));

    assertThat(Authority.open(dir).issue(new Member("by-name", "one.example", 1), Role.INPUT))
        .isFalse();
    assertThat(
            Files.readString(dir.resolve("ca.key")) + Files.readString(dir.resolve("by-name.key")))
        .isEqualTo(before);
    assertThat(Files.getPosixFilePermissions(dir.resolve("ca.key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThatThrownBy(() -> authority.issueToSwitchIfMissing("../up"))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void renewedAndOldFilesWorkTogetherAndAnExpiredAuthorityIsExtended() throws IOException {
    Path ca = dir.resolve("ca.pem");
    var own = Pem.read(ca, X509CertificateHolder.class);
    Signer signer = Signer.of(dir.resolve("ca.key"), own);
    Pem.write(ca, List.of(signer.sign(Signer.Claim.of(own.getFirst()), Duration.ofDays(5))));
    Tls before = copy("by-address", "before");

    assertThat(authority.renew(List.of("by-name", "by-address")))
        .containsExactly("by-address", "by-name", "one.example");

    assertThat(authority.extended()).isTrue();
    assertThat(files("by-name").authorityExpires()).isAfter(files("by-name").certificateExpires());
    assertThat(link(before, files("by-name"))).isTrue();
  }

  @Test
  void aReplacementKeepsEveryLinkAndVoidsAFormerNode() throws IOException {
    authority.issue(new Member("former", "192.0.2.7", 8400), Role.INPUT);
    List<String> present = List.of("by-name", "by-address");
    assertThatThrownBy(() -> authority.handOver(present)).hasMessageContaining("'add'");
    for (Runnable step :
        List.<Runnable>of(
            authority::addSuccessor,
            () -> {
              assertThatThrownBy(authority::retirePredecessor).hasMessageContaining("'sign'");
              authority.handOver(present);
              assertThatThrownBy(() -> authority.handOver(present))
                  .hasMessageContaining("'retire'");
            },
            authority::retirePredecessor)) {
      assertThat(link(files("former"), files("by-name"))).isTrue();
      Tls before = copy("by-address", "before");
      step.run();
      assertThat(link(before, files("by-name"))).isTrue();
      assertThat(shakeHands(before.switchClient(), "192.0.2.9", files("one.example"))).isTrue();
    }
    assertThat(link(files("former"), files("by-name"))).isFalse();
    assertThat(authority.renew(List.of("former"))).containsExactly("one.example");

    var back = new Member("former", "192.0.2.7", 8400);
    assertThatThrownBy(() -> authority.issue(back, Role.INPUT)).hasMessageContaining("delete it");
    Files.delete(dir.resolve("former.pem"));
    assertThat(authority.issue(back, Role.INPUT)).isTrue();
    assertThat(link(files("former"), files("by-name"))).isTrue();
  }

  private Tls copy(String name, String folder) throws IOException {
    Path to = Files.createDirectories(dir.resolve(folder));
    for (String file : List.of("ca.pem", name + ".pem", name + ".key")) {
      Files.copy(dir.resolve(file), to.resolve(file), StandardCopyOption.REPLACE_EXISTING);
    }
    return new Tls(to.resolve("ca.pem"), to.resolve(name + ".pem"), to.resolve(name + ".key"));
  }

  /** Whether each can dial the other. */
  private static boolean link(Tls byAddress, Tls byName) {
    return shakeHands(byAddress.client(), "one.example", byName)
        && shakeHands(byName.client(), "192.0.2.7", byAddress);
  }

  private Tls files(String name) {
    return new Tls(dir.resolve("ca.pem"), dir.resolve(name + ".pem"), dir.resolve(name + ".key"));
  }

  /** A handshake in memory, with no socket. */
  private static boolean shakeHands(SslContext dialer, String host, Tls listener) {
    SslHandler accepting = listener.server(ClientAuth.REQUIRE).newHandler(ByteBufAllocator.DEFAULT);
    var server = new EmbeddedChannel(accepting);
    var client = new EmbeddedChannel(dialer.newHandler(ByteBufAllocator.DEFAULT, host, 8400));
    try {
      for (int round = 0; round < 4; round++) {
        carry(client, server);
        carry(server, client);
      }
    } catch (DecoderException _) {
      return false;
    }
    return accepting.handshakeFuture().isSuccess();
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
      to.writeInbound(bytes);
    }
  }
}
