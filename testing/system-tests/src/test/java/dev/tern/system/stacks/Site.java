package dev.tern.system.stacks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Folders;
import dev.tern.launcher.Waiting;
import dev.tern.node.Json;
import dev.tern.system.Cli;
import dev.tern.system.KeptLogs;
import dev.tern.system.Rack;
import dev.tern.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import tools.jackson.databind.JsonNode;

/** A cluster and its rack, for the tests of one class. Each test starts with no tenant or VM. */
public final class Site implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
  /** How long a packet may take, before it counts as lost. */
  public static final double PATIENCE_SECONDS = Rack.KERNEL ? 15 : 10;

  /**
   * In place of a time, for what should be refused: the rack waits until later packets have passed
   * between all switches, once for each hop that it could need.
   */
  static final double UNTIL_OVERTAKEN = -1;

  /** How long to wait before trying again what must pass in the end. It proves no refusal. */
  static final double RETRY_SECONDS = Rack.KERNEL ? 1 : 0.2;

  private final List<Vm> vms = new ArrayList<>();
  private final List<String> options = new ArrayList<>(List.of("--inputs=1", "--logical=1"));
  private Path dir;
  private TestCluster cluster;
  private Rack rack;
  private int devices;
  private boolean failed;

  /** With further options for {@code tern up}. */
  public Site(String... options) {
    this.options.addAll(List.of(options));
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    dir = Files.createTempDirectory("tern-site-");
    cluster = TestCluster.start(dir, 0, options.toArray(String[]::new));
    rack = new Rack(cluster);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    failed |= KeptLogs.failed(context);
    startControllers();
    vms.forEach(Vm::destroy);
    vms.clear();
    for (JsonNode tenant : client().get("/v1/tenants").get("items")) {
      deleteTenant(tenant.get("name").asString());
    }
  }

  @Override
  public void afterAll(ExtensionContext context) {
    try (var _ = cluster;
        var _ = rack) {
      vms.clear();
    } finally {
      if (failed) {
        System.out.println("Kept " + dir);
      } else {
        Folders.delete(dir);
      }
    }
  }

  TestCluster cluster() {
    return cluster;
  }

  public TernClient client() {
    return cluster.client();
  }

  public Rack rack() {
    return rack;
  }

  /** Makes a tenant with the subnets a, 10.0.1.0/24, and b, 10.0.2.0/24, on one router. */
  public void tenant(String name) {
    install(
        """
        {'op':'put','kind':'tenant','name':'%1$s'},
        {'op':'put','kind':'router','tenant':'%1$s','name':'r'},
        {'op':'put','kind':'network','tenant':'%1$s','name':'a'},
        {'op':'put','kind':'network','tenant':'%1$s','name':'b'},
        {'op':'put','kind':'subnet','tenant':'%1$s','name':'a','network':'a','router':'r',
         'cidr':'10.0.1.0/24'},
        {'op':'put','kind':'subnet','tenant':'%1$s','name':'b','network':'b','router':'r',
         'cidr':'10.0.2.0/24'}
        """
            .formatted(name));
  }

  void deleteTenant(String name) {
    install("{'op':'delete','kind':'tenant','name':'%s','cascade':true}".formatted(name));
  }

  /** Makes an unbound port, in a security group of its own with these rules. */
  Port port(String tenant, String name, String ip, String... rules) {
    return new Port(this, tenant, name, ip, rules);
  }

  /** Makes a port, and boots a VM on it. */
  Vm vm(String tenant, String name, String ip, String switchName, String... rules) {
    return boot(port(tenant, name, ip, rules).bind(switchName));
  }

  /** Starts a VM on a bound port's switch, plugs it in rightly, and waits until the port is up. */
  Vm boot(Port port) {
    Vm vm = unplugged(port, port.switchName());
    vm.plug();
    return vm;
  }

  /** Starts a VM that uses a port's MAC and IP, whether or not it has a right to them. */
  Vm unplugged(Port port, String switchName) {
    return keep(new Vm(rack, "tap" + devices++, port, switchName, "add_machine"));
  }

  /** Boots a VM whose device is named after its label, as under Nova. */
  Vm bootAsNova(Port port) {
    String device = "tap" + port.label().substring(0, 11);
    Vm vm = keep(new Vm(rack, device, port, port.switchName(), "add_machine"));
    vm.plug();
    return vm;
  }

  /** Boots a VM that can migrate live. */
  Vm migrant(Port port) {
    Vm vm = keep(new Vm(rack, "tap" + devices++, port, port.switchName(), "add_migrant"));
    vm.plug();
    return vm;
  }

  private Vm keep(Vm vm) {
    vms.add(vm);
    return vm;
  }

  /** Saves a change, given as JSON with single quotes, and waits until every switch obeys it. */
  public JsonNode install(String ops) {
    JsonNode list = Json.MAPPER.readTree("[" + ops.replace('\'', '"') + "]");
    JsonNode answer = client().changeAndWait(List.copyOf(list.values()));
    assertThat(answer.get("installed").asBoolean()).as("%s gave %s", ops, answer).isTrue();
    forgetCachedVerdicts();
    return answer;
  }

  /** Open vSwitch brings its cache up to date by itself, but only just after it has confirmed. */
  public void forgetCachedVerdicts() {
    Rack.SWITCHES.forEach(name -> rack.appctl(name, "revalidator/purge"));
  }

  /**
   * Kills and starts a hypervisor's Open vSwitch, and waits until it has its rules again. It loses
   * its connections, as the kernel's would if the module were reloaded.
   */
  public void restart(String switchName) {
    List<String> before = rules(switchName);
    rack.appctl(switchName, "dpctl/flush-conntrack");
    rack.restart(switchName);
    Waiting.until(
        Duration.ofMinutes(1), () -> rulesButNewFeeders(switchName, before).equals(before));
    assertThat(rulesButNewFeeders(switchName, before))
        .as("%s has its rules again", switchName)
        .containsExactlyElementsOf(before);
    forgetCachedVerdicts();
  }

  /** A guest's feeder comes some time after the guest is up, so its rules may be new. */
  private List<String> rulesButNewFeeders(String switchName, List<String> before) {
    return rules(switchName).stream()
        .filter(
            line ->
                !line.matches("table_id=241, .*(bundle_load|priority=2,).*")
                    || before.contains(line))
        .toList();
  }

  /** Restarts a user-space switch. At first none takes routes from its host, as the manual says. */
  void takeHostsRoutes(String switchName, boolean taken) {
    rack.call("take_hosts_routes", switchName, taken);
    await(switchName + " has its first rules", () -> hasSettled(switchName));
    restart(switchName);
  }

  /** An agent writes its tables only after the first fill, which may have been a moment ago. */
  private boolean hasSettled(String switchName) {
    List<String> seen = rules(switchName);
    return rack.appctl(switchName, "bridge/dump-flows", "br-int").contains("table_id=242,")
        && !Waiting.until(Duration.ofSeconds(1), () -> !rules(switchName).equals(seen));
  }

  private List<String> rules(String switchName) {
    return rack.appctl(switchName, "bridge/dump-flows", "br-int")
        .lines()
        .filter(line -> !line.matches("(cookie=\\w+, )?table_id=(239|24[2-9]|25[04]),.*"))
        .map(line -> line.replaceAll("(duration|n_packets|n_bytes)=\\w+, ", ""))
        // An entry that is written anew gets another serial in its stamp.
        .map(line -> line.startsWith("table_id=241,") ? line.replaceAll("reg[89]=\\w+,", "") : line)
        .sorted()
        .toList();
  }

  String shell(String switchName, String script) {
    return rack.run(switchName, List.of("sh", "-ec", script));
  }

  void signalAgent(String switchName, String signal) {
    shell(switchName, "kill -" + signal + " $(cat \"$OVS_RUNDIR/tern-agent-br-int.pid\")");
  }

  /** Kills a hypervisor's agent, and starts another after the work. */
  public void withoutAgent(String switchName, Runnable work) {
    signalAgent(switchName, "KILL");
    try {
      work.run();
    } finally {
      rack.attachWith(switchName, "--limits-only");
    }
  }

  /** What the status says is wrong with any switch. */
  String troubles() {
    return client().get("/v1/status").path("lagging_switches").toString();
  }

  /** It has time for that while ovs-ctl restarts the database. */
  void awaitTheAgentsReading(String switchName) {
    String version = "ovs-ofctl -O OpenFlow15 --no-stats dump-flows br-int table=250";
    String noted =
        "cut -d' ' -f2 \"$OVS_RUNDIR/tern-agent-br-int.version\" | xargs printf 'metadata=0x%x'";
    await(
        "the agent has read the last version",
        () -> shell(switchName, version).contains(shell(switchName, noted) + " "));
  }

  void killControllers() {
    cluster.chaos().inflict(Fault.KILL, cluster.local().controllers());
  }

  void startControllers() {
    cluster.chaos().mend(cluster.local().controllers());
    cluster.local().awaitReady(cluster.local().controllers());
  }

  /** Puts a new cluster, made from the backup, in this one's place. It has adopted no switch. */
  void restore(String backup) {
    killControllers();
    var local = cluster.local();
    String data = local.node("input-0").data();
    Folders.delete(Path.of(data));
    Cli.run(
            "restore",
            backup,
            "--cluster=" + local.dir().resolve(Deployment.FILE),
            "--name=input-0",
            "--data=" + data)
        .ok();
    startControllers();
    Site.await(
        "the switches are seen to be another cluster's",
        () -> client().get("/v1/status").findValues("foreign_cluster").size() == 3);
  }

  public static void await(String what, BooleanSupplier condition) {
    assertThat(Waiting.until(Duration.ofMinutes(Rack.KERNEL ? 5 : 1), condition)).as(what).isTrue();
  }
}
