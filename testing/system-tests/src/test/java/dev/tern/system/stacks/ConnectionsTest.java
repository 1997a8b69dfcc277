package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.in;
import static dev.tern.system.stacks.Rules.out;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.system.stacks.Connection.Way;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections follow their ports, last as long as their rules, and are inherited by nobody. */
@RealStacks
class ConnectionsTest {
  @RegisterExtension static final Site site = new Site();

  /** Something that befalls a client on hv-0, and a server on hv-1 unless it starts beside it. */
  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  enum Upheaval {
    CLIENT_MIGRATES("hv-1", pair -> pair.client.migrate("hv-2")),
    SERVER_MIGRATES("hv-1", pair -> pair.server.migrate("hv-2")),
    CLIENT_JOINS_SERVER("hv-1", pair -> pair.client.migrate("hv-1")),
    SERVER_JOINS_CLIENT("hv-1", pair -> pair.server.migrate("hv-0")),
    CLIENT_LEAVES_SERVER("hv-0", pair -> pair.client.migrate("hv-2")),
    SERVER_LEAVES_CLIENT("hv-0", pair -> pair.server.migrate("hv-2")),
    CLIENT_MOVES_BACK("hv-1", pair -> pair.workAwayAndReturn(pair.client)),
    SERVER_MOVES_BACK("hv-1", pair -> pair.workAwayAndReturn(pair.server)),
    CLIENTS_SWITCH_RESTARTS("hv-1", _ -> site.restart("hv-0")),
    SERVERS_SWITCH_RESTARTS("hv-1", _ -> site.restart("hv-1")),
    ONE_MIGRATES_AND_LATER_THE_OTHER(
        "hv-1",
        pair -> {
          pair.client.migrate("hv-2");
          pair.assertAllCarry(100);
          pair.server.migrate("hv-0");
        });

    final String serverStartsOn;
    final Consumer<Pair> befall;

    Upheaval(String serverStartsOn, Consumer<Pair> befall) {
      this.serverStartsOn = serverStartsOn;
      this.befall = befall;
    }
  }

  /** A client and a server, with a connection for each case of who speaks next. */
  static final class Pair {
    final Vm client;
    final Vm server;

    /** For each connection, the way on which the next word is said, and then the other. */
    final List<List<Way>> turns = new ArrayList<>();

    Pair(Vm client, Vm server) {
      this.client = client;
      this.server = server;
    }

    List<Way> open(String protocol, int service) {
      var opened = new ArrayList<Way>();
      for (boolean clientNext : List.of(true, false)) {
        Connection connection = client.connect(protocol, server, service);
        assertThat(connection.backwards().carries(100)).isTrue();
        turns.add(clientNext ? connection.ways() : connection.ways().reversed());
        opened.addAll(turns.getLast());
      }
      return opened;
    }

    void assertAllCarry(int tcpBytes) {
      turns.forEach(ways -> assertCarry(ways, tcpBytes));
    }

    /** Sequence numbers run far past the windows that the first switch last saw. */
    void workAwayAndReturn(Vm vm) {
      String home = vm.switchName();
      vm.migrate("hv-2");
      assertAllCarry(500_000);
      vm.migrate(home);
    }
  }

  private static void assertCarry(List<Way> ways, int tcpBytes) {
    for (Way way : ways) {
      assertThat(way.carries(way.name().startsWith("tcp") ? tcpBytes : 100)).as("%s", way).isTrue();
    }
  }

  /** Each connection's next speaker tries first, then the other, and then the first again. */
  private static void assertStopped(List<Way> ways) {
    for (int turn : List.of(0, 1, 0)) {
      var speakers = new ArrayList<Way>();
      for (int i = turn; i < ways.size(); i += 2) {
        speakers.add(ways.get(i));
      }
      assertThat(Connection.leaking(speakers)).as("revoked, but still carrying").isEmpty();
    }
  }

  @BeforeEach
  void makeTenant() {
    site.tenant("red");
  }

  /** No rule lets the server open anything, so its packets pass only as replies. */
  @ParameterizedTest
  @EnumSource
  void connectionsGoOnWhicheverEndSpeaksNextUntilTheirRuleIsRevoked(Upheaval upheaval) {
    var pair =
        new Pair(
            site.vm("red", "client", "10.0.1.2", "hv-0", ALL_OUT),
            site.vm(
                "red",
                "server",
                "10.0.2.3",
                upheaval.serverStartsOn,
                in("tcp", 22),
                in("udp", 22),
                in("tcp", 23),
                in("udp", 23)));
    var revokedAtTheServer = new ArrayList<Way>();
    var revokedAtTheClient = new ArrayList<Way>();
    for (String protocol : List.of("tcp", "udp")) {
      revokedAtTheServer.addAll(pair.open(protocol, 22));
      revokedAtTheClient.addAll(pair.open(protocol, 23));
    }

    upheaval.befall.accept(pair);
    pair.assertAllCarry(100);

    pair.server.port().allow(in("tcp", 23), in("udp", 23));
    assertStopped(revokedAtTheServer);
    assertCarry(revokedAtTheClient, 100);
    pair.client.port().allow(out("tcp", 22), out("udp", 22));
    assertStopped(revokedAtTheClient);
  }

  /** The server may open anything to the client, so a switch could mistake who opened these. */
  @ParameterizedTest
  @EnumSource
  void aRevokedConnectionDoesNotPassForOneOpenedTheOtherWay(Upheaval upheaval) {
    var pair =
        new Pair(
            site.vm("red", "client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT),
            site.vm("red", "server", "10.0.1.3", upheaval.serverStartsOn, in("tcp", 22), ALL_OUT));
    List<Way> spokenOn = pair.open("tcp", 22);
    List<Way> idle = pair.open("tcp", 22);

    upheaval.befall.accept(pair);
    assertCarry(spokenOn, 100);
    pair.server.port().allow(ALL_OUT);

    assertStopped(spokenOn);
    assertStopped(idle);
    pair.server.connect("tcp", pair.client, 22);
  }

  @ParameterizedTest(name = "unfiltered: the {0}")
  @ValueSource(strings = {"client", "server"})
  void anUnfilteredEndRemembersForTheOther(String unfiltered) {
    var pair =
        new Pair(
            site.vm("red", "client", "10.0.1.2", "hv-0", ALL_OUT),
            site.vm("red", "server", "10.0.1.3", "hv-1", in("tcp", 22), in("udp", 22)));
    boolean client = unfiltered.equals("client");
    (client ? pair.client : pair.server).port().patch("'filtered':false");
    List<Way> ways = new ArrayList<>(pair.open("tcp", 22));
    ways.addAll(pair.open("udp", 22));

    Vm filtered = client ? pair.server : pair.client;
    filtered.migrate("hv-2");
    pair.assertAllCarry(100);
    filtered.port().allow();
    assertStopped(ways);
  }

  @Test
  @DisabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  void aClientNeedsNoIngressRuleAfterAnUnfilteredServersFragments() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-1");
    server.port().patch("'filtered':false");
    List.of(client, server).forEach(vm -> vm.run("ip address flush dev eth0"));
    RawFlow asks = RawFlow.between(17, client, 9, server, 53);
    assertThat(asks.passes()).isTrue();
    assertThat(RawFlow.between(17, server, 53, client, 9).fragmentsPassing()).isEqualTo(3);
    client.port().allow(ALL_OUT);
    assertThat(asks.passes()).isTrue();
  }

  @Test
  void whenBothEndsForgetAConnectionGoesOnOnceItsOpenerSpeaks() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-0", in("tcp", 22), in("udp", 22));
    Connection tcp = client.connect("tcp", server, 22);
    Connection udp = client.connect("udp", server, 22);

    site.restart("hv-0");
    assertCarry(tcp.ways(), 100_000);
    assertCarry(udp.ways(), 100);
  }

  @ParameterizedTest(name = "the server on {0}")
  @ValueSource(strings = {"hv-0", "hv-1"})
  void aPortThatInheritsAnAddressInheritsNoConnection(String serversSwitch) {
    Vm server = site.vm("red", "server", "10.0.1.3", serversSwitch, in("tcp", 22), in("udp", 22));
    Vm first = site.vm("red", "first", "10.0.1.2", "hv-0", ALL_OUT);
    var pair = new Pair(first, server);
    pair.open("tcp", 22);
    pair.open("udp", 22);

    first.unplug();
    first.port().delete();
    Port next = site.port("red", "next", "10.0.1.2", ALL_OUT).bind("hv-0", first.port().ofport());
    Vm heir = site.boot(next);
    pair.turns.forEach(ways -> ways.forEach(way -> way.say(100)));

    assertThat(heir.overheard()).isEmpty();
    heir.connect("tcp", server, 22);
  }

  @ParameterizedTest(name = "in tenant {0}")
  @ValueSource(strings = {"red", "blue"})
  void newPortsCanOpenTheVeryConnectionThatTheirPredecessorsLeftOpen(String tenant) {
    site.tenant("blue");
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-1", in("tcp", 22));
    assertCarry(client.connect("tcp", 40_000, server, 22).ways(), 100_000);
    for (Vm gone : List.of(client, server)) {
      gone.unplug();
      gone.port().delete();
    }

    Port clients = site.port(tenant, "client", "10.0.1.2", ALL_OUT);
    Port servers = site.port(tenant, "server", "10.0.1.3", in("tcp", 22));
    Vm newClient = site.boot(clients.bind("hv-0", client.port().ofport()));
    Vm newServer = site.boot(servers.bind("hv-1", server.port().ofport()));
    assertCarry(newClient.connect("tcp", 40_000, newServer, 22).ways(), 100_000);
  }
}
