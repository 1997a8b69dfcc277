package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.tern.consensus.gate.MemberLives;
import dev.tern.consensus.gate.Promises;
import dev.tern.consensus.gate.RestartGate;
import dev.tern.consensus.net.FrameType;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.Peers;
import dev.tern.consensus.net.Pong;
import dev.tern.launcher.Authority;
import dev.tern.launcher.Ports;
import dev.tern.launcher.Revoked;
import dev.tern.launcher.Role;
import dev.tern.launcher.Waiting;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.NettyHost;
import dev.tern.node.Tuning;
import io.netty.buffer.ByteBuf;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whose certificates open a link to the log of input-0, whose file also lists input-1. */
class LogCertificatesTest {
  @TempDir Path tls;
  private final Map<String, List<String>> voters = new ConcurrentHashMap<>();
  private final Map<String, Map<String, Long>> saved = new ConcurrentHashMap<>();

  /** Certificates of version 0.1.0 do not say whether they are an input controller's. */
  @ParameterizedTest
  @CsvSource({
    "input-1,   input-1,   false, true",
    "input-new, input-new, true,  true",
    "input-1,   logical-0, false, false",
    "logical-9, logical-9, false, false",
    "input-1,   input-new, true,  false"
  })
  void onlyAnInputControllersOwn(String name, String holder, boolean marked, boolean admitted)
      throws Exception {
    try (Ports ports = Ports.reserve(2 * Member.PORTS)) {
      var first = new Member("input-0", "127.0.0.1", ports.base());
      var second = new Member(name, "127.0.0.1", ports.base() + Member.PORTS);
      var authority = Authority.open(tls);
      authority.issue(first, Role.INPUT);
      authority.issue(new Member(holder, "127.0.0.1", 1), marked ? Role.INPUT : Role.LOGICAL);
      ClusterFile running = cluster(first, new Member("input-1", "127.0.0.1", second.port()));
      try (var firstHost = new NettyHost(running, first.name());
          var secondHost = new NettyHost(running, holder)) {
        start(firstHost, running, first);
        assertThat(
                start(secondHost, cluster(first, second), second)
                    .admitted()
                    .get(60, TimeUnit.SECONDS))
            .isEqualTo(admitted);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "input-0,   input-0 input-1,           false",
    "input-0,   input-0 input-1 input-old, true",
    "input-1,   input-0 input-1 input-old, true",
    "input-old, input-0 input-1 input-old, false",
    "input-0,   input-0 gone-1 gone-2,     true"
  })
  void aPeerThatNoFileListsHasASayOnlyAsAVoterOrWhereTheVotersAreGone(
      String at, String names, boolean heard) throws Exception {
    try (Ports ports = Ports.reserve(3 * Member.PORTS)) {
      var first = new Member("input-0", "127.0.0.1", ports.base());
      var second = new Member("input-1", "127.0.0.1", ports.base() + Member.PORTS);
      var old = new Member("input-old", "127.0.0.1", ports.base() + 2 * Member.PORTS);
      var authority = Authority.open(tls);
      List.of(first, second, old).forEach(each -> authority.issue(each, Role.INPUT));
      voters.put(at, List.of(names.split(" ")));
      ClusterFile running = cluster(first, second);
      try (var firstHost = new NettyHost(running, first.name());
          var secondHost = new NettyHost(running, second.name());
          var oldHost = new NettyHost(running, old.name())) {
        var frames = start(firstHost, running, first).frames();
        start(secondHost, running, second);
        start(oldHost, cluster(first, old), old);

        // Each question follows a command on the same link. Strangers would get in after 300.
        assertThat(
                Waiting.until(
                    Duration.ofSeconds(60),
                    () ->
                        Collections.frequency(frames, "input-1 QUESTION") > 20
                            && Collections.frequency(frames, "input-old QUESTION") > 400))
            .isTrue();
        assertThat(frames).contains("input-1 COMMANDS");
        Duration patience = Duration.ofSeconds(heard ? 60 : 0);
        assertThat(Waiting.until(patience, () -> frames.contains("input-old COMMANDS")))
            .isEqualTo(heard);
      }
    }
  }

  @Test
  void aRemovedMembersCertificateHasNoSayAtOneThatRestartsAlone() throws Exception {
    Duration limit = Duration.ofSeconds(60);
    try (Ports ports = Ports.reserve(4 * Member.PORTS)) {
      var first = new Member("input-0", "127.0.0.1", ports.base());
      var again = new Member("input-0", "127.0.0.1", ports.base() + Member.PORTS);
      var old = new Member("input-old", "127.0.0.1", ports.base() + 2 * Member.PORTS);
      var oldAgain = new Member("input-old", "127.0.0.1", ports.base() + 3 * Member.PORTS);
      var authority = Authority.open(tls);
      List.of(first, old).forEach(each -> authority.issue(each, Role.INPUT));
      voters.put("input-0", List.of("input-0", "input-1", "input-old"));
      try (var firstHost = new NettyHost(cluster(first), first.name());
          var oldHost = new NettyHost(cluster(first), old.name())) {
        var frames = start(firstHost, cluster(first), first).frames();
        start(oldHost, cluster(first, old), old);
        assertThat(
                Waiting.until(
                    limit,
                    () ->
                        Collections.frequency(frames, "input-old COMMANDS") > 0
                            && !saved.getOrDefault("input-0", Map.of()).isEmpty()))
            .isTrue();
      }
      voters.put("input-0", List.of("input-0", "input-1"));
      try (var firstHost = new NettyHost(cluster(again), first.name());
          var oldHost = new NettyHost(cluster(again), old.name())) {
        var frames = start(firstHost, cluster(again), again).frames();
        start(oldHost, cluster(again, oldAgain), oldAgain);
        assertThat(
                Waiting.until(
                    limit, () -> Collections.frequency(frames, "input-old QUESTION") > 400))
            .isTrue();
        assertThat(frames).doesNotContain("input-old COMMANDS");
      }
    }
  }

  @Test
  void aMemberThatJoinsLaterLearnsWhoWasRemoved() throws Exception {
    try (Ports ports = Ports.reserve(2 * Member.PORTS)) {
      var first = new Member("input-0", "127.0.0.1", ports.base());
      var later = new Member("input-1", "127.0.0.1", ports.base() + Member.PORTS);
      ClusterFile file = cluster(first, later);
      for (Member each : file.inputs()) {
        Authority.open(tls).issue(each, Role.INPUT);
        voters.put(each.name(), List.of("input-0", "input-1"));
      }
      saved.put("input-0", Map.of("input-old", 7L));
      try (var firstHost = new NettyHost(file, first.name());
          var laterHost = new NettyHost(file, later.name())) {
        start(firstHost, file, first);
        start(laterHost, file, later);
        assertThat(
                Waiting.until(
                    Duration.ofSeconds(60),
                    () -> saved.getOrDefault("input-1", Map.of()).containsKey("input-old")))
            .isTrue();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void anInputControllersCertificateOpensNoOtherPort(boolean input, boolean opens)
      throws Exception {
    try (Ports ports = Ports.reserve(Member.PORTS)) {
      var server = new Member("input-0", "127.0.0.1", ports.base());
      var authority = Authority.open(tls);
      authority.issue(server, Role.INPUT);
      authority.issue(new Member("caller", "127.0.0.1", 1), input ? Role.INPUT : Role.LOGICAL);
      ClusterFile file = cluster(server);
      Endpoint groups = file.endpoint(server, Member.Service.GROUPS);
      var opened = new CompletableFuture<Boolean>();
      try (var serving = new NettyHost(file, server.name());
          var calling = new NettyHost(file, "caller")) {
        Loop listener = serving.newLoop("listener");
        Loop dialer = calling.newLoop("dialer");
        listener.execute(() -> Links.serve(listener, groups, () -> reporting(opened)));
        dialer.execute(
            () -> Links.dial(dialer, groups, () -> reporting(new CompletableFuture<>())));
        assertThat(opened.get(60, TimeUnit.SECONDS)).isEqualTo(opens);
      }
    }
  }

  @Test
  void aRunningControllerClosesALinkOnceItsAuthorityRevokesTheCaller() throws Exception {
    try (Ports ports = Ports.reserve(Member.PORTS)) {
      var server = new Member("input-0", "127.0.0.1", ports.base());
      Authority.open(tls).issue(server, Role.INPUT);
      Authority.open(tls).issue(new Member("caller", "127.0.0.1", 1), Role.LOGICAL);
      ClusterFile file = cluster(server);
      Endpoint groups = file.endpoint(server, Member.Service.GROUPS);
      var opened = new CompletableFuture<Boolean>();
      var refused = new CompletableFuture<Boolean>();
      try (var serving = new NettyHost(file, server.name());
          var calling = new NettyHost(file, "caller")) {
        Loop listener = serving.newLoop("listener");
        Loop dialer = calling.newLoop("dialer");
        listener.execute(
            () -> Links.serve(listener, groups, () -> reporting(opened, "was revoked", refused)));
        dialer.execute(
            () -> Links.dial(dialer, groups, () -> reporting(new CompletableFuture<>())));
        assertThat(opened.get(60, TimeUnit.SECONDS)).isTrue();

        Authority.revoke(tls, "caller");
        Files.write(tls.resolve("ca.pem"), Files.readAllBytes(tls.resolve(Revoked.FILE)));
        assertThat(refused).succeedsWithin(Duration.ofSeconds(60));
      }
    }
  }

  private static LinkHandler reporting(CompletableFuture<Boolean> opened) {
    return reporting(opened, "is not for this port", opened);
  }

  private static LinkHandler reporting(
      CompletableFuture<Boolean> opened, String refusal, CompletableFuture<Boolean> refused) {
    return new LinkHandler() {
      @Override
      public void opened(Link link) {
        opened.complete(true);
      }

      @Override
      public void frame(ByteBuf frame) {}

      @Override
      public void closed(String reason) {
        if (reason.contains(refusal)) {
          refused.complete(false);
        }
      }
    };
  }

  private ClusterFile cluster(Member... inputs) {
    return new ClusterFile(
        ClusterFile.FORMAT,
        "00".repeat(32),
        tls.toString(),
        false,
        List.of(inputs),
        List.of(new Member("logical-0", "127.0.0.1", 100)),
        List.of(new Member("chassis-0", "127.0.0.1", 200)),
        Tuning.DEFAULTS);
  }

  /** Whether the peer pings this member or keeps hanging up on it, and the frames that got in. */
  private record Heard(CompletableFuture<Boolean> admitted, Queue<String> frames) {}

  /** A sole member's gate starts open, so it begins no life, and has nothing to save. */
  private static MemberLives firstLife(String name) {
    var gate = new RestartGate(name, Promises.NONE, List.of(name), null, false, null);
    return new MemberLives(name, Map.of(), gate, null);
  }

  private Heard start(NettyHost host, ClusterFile cluster, Member self) {
    Queue<String> frames = new ConcurrentLinkedQueue<>();
    var admitted = new CompletableFuture<Boolean>();
    Loop loop = host.newLoop(self.name());
    var peers =
        new Peers(
            loop,
            self,
            self.port(),
            () -> 0,
            new Peers.Listener() {
              private int changes;

              @Override
              public void pinged(String peer) {
                admitted.complete(true);
              }

              @Override
              public Pong pong(String peer) {
                return new Pong(false, 0, false, false, false);
              }

              @Override
              public void answered(PeerLink from, long roundTripNanos, Pong pong) {}

              @Override
              public void relinked(String peer) {
                if (++changes > 4) {
                  admitted.complete(false);
                }
              }

              @Override
              public void called(PeerLink from, Message request, Consumer<Message> reply) {}

              @Override
              public void frame(PeerLink from, FrameType type, ByteBuf body) {
                frames.add(from.name() + " " + type);
              }

              @Override
              public void receiving(PeerLink from) {}
            });
    loop.execute(
        () -> {
          peers.certificates.recall(saved.getOrDefault(self.name(), Map.of()));
          peers.start(cluster, firstLife(self.name()));
          loop.every(
              10_000_000,
              () -> {
                peers.noteVoters(voters.getOrDefault(self.name(), List.of()), true);
                saved.put(self.name(), Map.copyOf(peers.certificates.seen()));
                peers.tick(30);
                for (PeerLink link : peers.links()) {
                  link.send(FrameType.COMMANDS, _ -> {});
                  link.send(FrameType.QUESTION, _ -> {});
                }
              });
        });
    return new Heard(admitted, frames);
  }
}
