package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.system.Rack;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens to an ordinary hypervisor, hv-0, over the years. */
@RealStacks
class UpkeepTest {
  @RegisterExtension static final Site site = new Site();

  private Vm client;
  private Vm server;

  @BeforeEach
  void makeTenant() {
    site.tenant("t");
    client = site.vm("t", "client", "10.0.1.2", "hv-0", ALL_OUT);
    server = site.vm("t", "server", "10.0.1.3", "hv-1", ALL_IN);
  }

  private static String shell(String script) {
    return site.rack().run("hv-0", List.of("sh", "-ec", script));
  }

  /** These are the steps of {@code ovs-ctl restart}. */
  @Test
  void savedRulesForwardAfterARestartWithNoController() {
    site.killControllers();
    String restore = shell("/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
    site.awaitTheAgentsReading("hv-0");
    site.rack().restart("hv-0");
    shell(restore);

    assertThat(client.connect("tcp", server, 22).backwards().carries(100)).isTrue();
  }

  @Test
  void savedRulesThatLackAFeederForwardToo() {
    shell("ovs-vsctl br-set-external-id br-int tern-feeders off");
    String restore;
    try {
      Site.await("no rule names a feeder", () -> !usesAFeeder());
      site.killControllers();
      restore = shell("/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
    } finally {
      shell("ovs-vsctl br-set-external-id br-int tern-feeders");
    }
    Site.await("the feeder is back", UpkeepTest::usesAFeeder);
    site.awaitTheAgentsReading("hv-0");
    site.rack().restart("hv-0");
    shell(restore);

    assertThat(client.connect("tcp", server, 22).backwards().carries(100)).isTrue();
  }

  private static boolean usesAFeeder() {
    return shell("ovs-ofctl -O OpenFlow15 dump-flows br-int table=241").contains("bundle_load");
  }

  /** The agent hears of an edit of its own tables only once the switch can no longer list them. */
  @Test
  void savedRulesForwardThoughTheSwitchStoppedWhileTheAgentReadItsTables() {
    Site.await("the guest has its feeder", UpkeepTest::usesAFeeder);
    site.killControllers();
    String restore = shell("/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
    site.awaitTheAgentsReading("hv-0");
    site.signalAgent("hv-0", "STOP");
    try {
      shell("ovs-ofctl add-flow br-int table=246,in_port=999,actions=drop");
      site.rack().call("signal_switch", "hv-0", "SIGSTOP");
    } finally {
      site.signalAgent("hv-0", "CONT");
    }
    shell("sleep 0.5");
    site.rack().restart("hv-0");
    shell(restore);

    assertThat(client.connect("tcp", server, 22).backwards().carries(100)).isTrue();
  }

  /** A switch that is ending can close its connections before the socket that takes new ones. */
  @Test
  void savedRulesForwardThoughTheAgentDialedTheSwitchAsItEnded() {
    site.killControllers();
    String restore = shell("/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
    site.awaitTheAgentsReading("hv-0");
    site.rack().call("stop", "hv-0");
    shell(
        """
        cd "$OVS_RUNDIR"; rm -f br-int.mgmt
        python3 -c 'import socket
        ending = socket.create_server("br-int.mgmt", family=socket.AF_UNIX)
        for _ in range(30): ending.accept()[0].close()'
        """);
    site.rack().restart("hv-0");
    shell(restore);

    assertThat(client.connect("tcp", server, 22).backwards().carries(100)).isTrue();
  }

  /** No device changes and nobody edits the database, so Open vSwitch alone would not try again. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ptcp:7643:198.51.100.9 | true | ip address add 198.51.100.9/32 dev lo
          ptcp:7643:127.0.0.1    | ovs-appctl -t ovsdb-server ovsdb-server/add-remote ptcp:7643 | ovs-appctl -t ovsdb-server ovsdb-server/remove-remote ptcp:7643
          """)
  void aListenerThatCouldNotStartIsOpenedOnceItCan(String target, String hindrance, String cure) {
    Site.await("the guest has its feeder", UpkeepTest::usesAFeeder);
    shell(hindrance);
    String listener = addListener(target);
    BooleanSupplier listens = () -> shell("ss -Hltnp sport = :7643").contains("ovs-vswitchd");
    try {
      assertThat(Waiting.until(Duration.ofSeconds(1), listens)).isFalse();
      shell(cure);
      assertThat(Waiting.until(Duration.ofSeconds(15), listens)).isTrue();
    } finally {
      shell("ovs-vsctl remove bridge br-int controller " + listener);
    }
  }

  private static String addListener(String target) {
    return shell(
            "ovs-vsctl --id=@c create controller 'target=\"%s\"' -- add bridge br-int controller @c"
                .formatted(target))
        .strip();
  }

  /** The key changes first, and Open vSwitch alone then takes up neither file. */
  @Test
  void aCertificateOnAReadOnlyMountMayComeLateAndBeRenewed() {
    String pair =
        """
        cd "$OVS_RUNDIR"
        openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=%s -keyout new.key -out new.pem
        cat new.key >secret/hv.key; ovs-appctl -t "$(ls -t "$PWD"/ovs-vswitchd.*.ctl | head -1)" version
        sleep 0.2; cat new.pem >secret/hv.pem
        """;
    shell("cd \"$OVS_RUNDIR\"; mkdir secret mounted");
    String inAgentsMounts =
        "nsenter --mount --target $(cat \"$OVS_RUNDIR/tern-agent-br-int.pid\") ";
    shell(inAgentsMounts + "mount --bind -o ro \"$OVS_RUNDIR/secret\" \"$OVS_RUNDIR/mounted\"");
    shell("cd \"$OVS_RUNDIR/mounted\"; ovs-vsctl set-ssl $PWD/hv.key $PWD/hv.pem $PWD/hv.pem");
    String listener = addListener("pssl:7644:127.0.0.1");
    Supplier<String> shown = () -> shell("openssl s_client 127.0.0.1:7644 </dev/null 2>&1 || true");
    try {
      Site.await("the files are missed", () -> site.troubles().contains("certif"));
      shell(pair.formatted("first"));
      Site.await("it shows the first", () -> shown.get().contains("first"));
      Site.await("all is well", () -> !site.troubles().contains("certif"));
      shell(pair.formatted("second"));
      Site.await("it shows the second", () -> shown.get().contains("second"));
    } finally {
      shell("ovs-vsctl remove bridge br-int controller " + listener + " -- del-ssl");
      shell(inAgentsMounts + "umount \"$OVS_RUNDIR/mounted\"");
    }
  }

  @Test
  void aBlockedTunnelIsReportedAtBothEndsAndByTrace() {
    shell("ip link set uplink down");
    try {
      Site.await(
          "it is reported",
          () ->
              site.troubles().contains("no answer from hv-1")
                  && site.troubles().contains("no answer from hv-0"));
      assertThat(site.troubles()).doesNotContain("hv-2");
      Site.await(
          "trace says so",
          () -> site.cluster().cli("trace", "t/client", "server").out().contains("is blocked"));
      assertThat(
              site.cluster().metric(site.cluster().select("input-0"), "tern_input_troubled_agents"))
          .isEqualTo(2);
    } finally {
      shell("ip link set uplink up");
    }
    Site.await("it is no longer reported", () -> site.troubles().equals("[]"));
  }

  @Test
  void anAgentThatWasKilledIsStartedByAttachingAgain() {
    shell("kill -KILL $(cat \"$OVS_RUNDIR/tern-agent-br-int.pid\")");
    assertThat(client.pings(server)).isTrue();
    site.rack().attachWith("hv-0", "--limits-only");
    assertThat(site.vm("t", "later", "10.0.1.4", "hv-0", ALL_OUT).pings(server)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"br-int", "br-old"})
  void aLeftoverTunnelThatWouldTakeAPeersTrafficIsReported(String bridge) {
    shell(
        """
        ovs-vsctl --may-exist add-br %1$s -- add-port %1$s old-0 \\
          -- set bridge %1$s datapath_type="$(ovs-vsctl get bridge br-int datapath_type)" \\
          -- set interface old-0 type=geneve options:remote_ip=198.18.0.2 options:key=flow
        """
            .formatted(bridge));
    Site.await("it is reported", () -> site.troubles().contains("old-0"));

    shell("ovs-vsctl set interface old-0 options:dst_port=6082");
    Site.await("another UDP port is no trouble", () -> !site.troubles().contains("old-0"));
    shell("ovs-vsctl del-port old-0 -- --if-exists del-br br-old");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          set-ssl /etc/ovn/key /etc/ovn/pem /etc/ovn/ca         | /etc/ovn/pem
          set-controller br-other tcp:127.0.0.1:6633            | tcp:127.0.0.1:6633
          set open_vswitch . external_ids:ovn-remote=unix:/none | OVN
          """)
  void attachingLeavesAnotherControllersSettingsAlone(String setting, String named) {
    shell(
        """
        cd "$OVS_RUNDIR" && echo none | tee ca.pem hv.pem hv.key
        ovs-vsctl --no-wait add-br br-other -- set open_vswitch . external_ids:ovn-bridge=br-other \\
          -- set bridge br-other datapath_type=netdev -- \
        """
            + setting);
    String settings = "ovs-vsctl get-ssl -- get-controller br-other -- get-manager";
    try {
      String before = shell(settings);
      assertThat(refusal("--bridge br-other --name hv --tls \"$OVS_RUNDIR\""))
          .contains(named, "--replace");
      assertThat(shell(settings)).isEqualTo(before);
    } finally {
      shell("ovs-vsctl del-br br-other -- del-ssl -- clear open_vswitch . external_ids");
    }
  }

  @Test
  void attachingFailsIfAListenerCannotStart() {
    shell("ovs-appctl -t ovsdb-server ovsdb-server/add-remote ptcp:7640:127.0.0.1");
    try {
      Site.await("the port is taken", () -> shell("ss -Hltn").contains(":7640"));
      assertThat(refusal("--no-tls --openflow-port 7640")).contains("7640", "--openflow-port");
      assertThat(shell("ovs-vsctl get-manager -- get-controller br-int")).doesNotContain("7640");
      assertThat(refusal("--no-tls --openflow-port 7641 --listen 198.18.0.99"))
          .contains("does not listen");
      assertThat(shell("ss -Hltn")).contains("0.0.0.0:6653");
    } finally {
      shell("ovs-appctl -t ovsdb-server ovsdb-server/remove-remote ptcp:7640:127.0.0.1");
      site.rack().attachWith("hv-0", "--no-tls");
    }
  }

  @Test
  void metricsAreServedInIpv6OnlyIfThatIsAskedFor() {
    try {
      site.rack().attachWith("hv-0", "--limits-only", "--metrics", "0.0.0.0:9472");
      Site.await("it listens", () -> shell("ss -Hltn").contains(":9472"));
      assertThat(shell("ss -Hltn")).containsPattern("0\\.0\\.0\\.0]?:9472");
      site.rack().attachWith("hv-0", "--limits-only", "--metrics", "[::]:9473");
      Site.await("it listens in IPv6", () -> shell("ss -Hltn").contains("*:9473"));
    } finally {
      site.rack().attachWith("hv-0", "--limits-only", "--metrics", "none");
    }
  }

  @Test
  void attachingAgainKeepsTheListenerOrMovesItAsTold() {
    try {
      site.rack().attachWith("hv-0", "--no-tls", "--listen", "127.0.0.1");
      site.rack().attachWith("hv-0", "--no-tls", "--openflow-port", "7642");
      site.rack().attachWith("hv-0", "--no-tls");
      assertThat(shell("ss -Hltn")).contains("127.0.0.1:7642");
      site.rack().attachWith("hv-0", "--no-tls", "--listen", "::");
      site.rack().attachWith("hv-0", "--no-tls");
      assertThat(shell("ss -Hltn6")).contains(":7642");
    } finally {
      site.rack().attachWith("hv-0", "--no-tls", "--listen", "0.0.0.0", "--openflow-port", "6653");
    }
    assertThat(shell("ss -Hltn")).contains("0.0.0.0:6653");
  }

  @Test
  void attachingSaysThatTheHostLacksTheDatapath() {
    String freshHost =
        """
        export OVS_RUNDIR="$OVS_RUNDIR/fresh" OVS_DBDIR="$OVS_RUNDIR/fresh"
        mkdir "$OVS_RUNDIR"
        ovsdb-tool create
        ovsdb-server --remote="punix:$OVS_RUNDIR/db.sock" --detach
        ovs-vsctl --no-wait init
        ovs-vswitchd --detach
        ! "$@" --no-tls --datapath-id 0000000000000009 --datapath-type none
        """;
    var words = new ArrayList<>(List.of("unshare", "--net", "--pid", "--fork", "--mount-proc"));
    words.addAll(List.of("sh", "-ec", freshHost, "sh"));
    words.addAll(Rack.ATTACH);
    assertThat(site.rack().run("hv-0", words)).contains("no datapath for br-int");
  }

  /** The owner of its control socket shows whom the switch runs as. */
  @Test
  void attachingSaysThatTheSwitchsUserCannotReadItsKey() {
    String keys = shell("cd \"$OVS_RUNDIR\"; umask 77; touch hv.key hv.pem ca.pem; pwd").strip();
    shell("chown nobody \"$OVS_RUNDIR\"/ovs-vswitchd.*.ctl");
    try {
      assertThat(refusal("--name hv --tls " + keys)).contains("nobody, who cannot read " + keys);
    } finally {
      shell("chown root \"$OVS_RUNDIR\"/ovs-vswitchd.*.ctl");
    }
  }

  private static String refusal(String options) {
    return shell(
        "! %s --datapath-id %016x %s 2>&1".formatted(String.join(" ", Rack.ATTACH), 1, options));
  }
}
