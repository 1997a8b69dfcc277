package dev.tern.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.launcher.Namespaces;
import dev.tern.launcher.Waiting;
import dev.tern.node.Json;
import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Three hypervisors with real interfaces, attached to a cluster. {@code tools/rack} plays them, in
 * network namespaces: on this machine with the user-space datapath, or with {@code
 * -Dtern.datapath=kernel} inside {@code tools/guest}.
 */
public final class Rack implements Fabric.Switches, AutoCloseable {
  public static final List<String> SWITCHES = List.of("hv-0", "hv-1", "hv-2");
  public static final boolean KERNEL = onKernel(System.getProperty("tern.datapath", "user"));

  public static final String DATAPATH = KERNEL ? "system@ovs-system" : "netdev@ovs-netdev";

  /**
   * The command that attaches a hypervisor, and starts its agent from the classes under test.
   * {@code tools/kernel-test} has those start faster, by a jar and by options for Java.
   */
  public static final List<String> ATTACH =
      Stream.of(
              "env",
              "JDK_JAVA_OPTIONS=" + System.getProperty("tern.agent.options", ""),
              "TERN_CLASSPATH="
                  + System.getProperty("tern.agent.jar", System.getProperty("java.class.path")),
              "JAVA_HOME=" + System.getProperty("java.home"),
              Cli.ROOT.resolve("packaging/release/bin/tern-attach").toString())
          .filter(word -> !word.endsWith("="))
          .toList();

  /** Well within the queue between the datapath and the switch. */
  private static final int FRAMES_AT_ONCE = 64;

  private final int firstPort;
  private final Path log;
  private final Process process;
  private final BufferedWriter requests;
  private final BufferedReader answers;

  private static boolean onKernel(String datapath) {
    return switch (datapath) {
      case "kernel" -> true;
      case "user" -> false;
      default -> throw new IllegalArgumentException("tern.datapath is user or kernel");
    };
  }

  /** Whether this process may run one. */
  public static boolean permitted() {
    return KERNEL || (Namespaces.permitted() && Files.isWritable(Path.of("/dev/net/tun")));
  }

  /** Starts the hypervisors, and registers them with a cluster that has no switches. */
  public Rack(TestCluster cluster) {
    firstPort = cluster.sparePort();
    log = cluster.local().dir().resolve("logs/rack.log");
    try {
      process = new ProcessBuilder(command()).redirectError(log.toFile()).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    requests = process.outputWriter(UTF_8);
    answers = process.inputReader(UTF_8);
    cluster.client().changeAndWait(SWITCHES.stream().map(this::attach).toList());
    if (KERNEL) {
      awaitAgents();
    }
  }

  /** Under emulation an agent needs over a minute until it maps its first interface. */
  private void awaitAgents() {
    var fabric = new Fabric(this);
    List<Plug> plugs = SWITCHES.stream().map(name -> new Plug(name, "vm-first")).toList();
    plugs.forEach(plug -> fabric.plug(Map.of(plug, List.of(Fabric.labelled("first")))));
    if (!Waiting.until(
        Duration.ofMinutes(5),
        () -> plugs.stream().allMatch(plug -> fabric.mapped(plug, "first")))) {
      throw new IllegalStateException("the agents map no interface");
    }
    fabric.unplugAll();
  }

  private List<String> command() {
    var words = new ArrayList<String>();
    if (KERNEL) {
      words.add(Cli.ROOT.resolve("tools/guest").toString());
      words.addAll(List.of("--read", System.getProperty("user.home") + "/.m2"));
      IntStream.range(firstPort, firstPort + SWITCHES.size())
          .forEach(port -> words.addAll(List.of("--forward", "" + port)));
    }
    words.addAll(List.of("python3", "-B", Cli.ROOT.resolve("tools/rack").toString()));
    words.addAll(KERNEL ? List.of("kernel", "0.0.0.0") : List.of("user", "127.0.0.1"));
    words.addAll(List.of("" + firstPort, "" + SWITCHES.size()));
    return words;
  }

  private Map<String, String> attach(String name) {
    int number = SWITCHES.indexOf(name);
    String datapathId = "%016x".formatted(number + 1);
    String type = KERNEL ? "system" : "netdev";
    attachWith(name, "--no-tls", "--datapath-id", datapathId, "--datapath-type", type);
    if (!Boolean.getBoolean("tern.exact.flows")) { // Wide flows are harder on the rules.
      vsctl(name, List.of("set", "bridge", "br-int", "external_ids:tern-exact-flows=off"));
    }
    return Map.of(
        "op",
        "put",
        "kind",
        "switch",
        "name",
        name,
        "address",
        "tcp:127.0.0.1:" + (firstPort + number),
        "datapath_id",
        datapathId,
        "tunnel_ip",
        call("tunnel_ip", name).asString());
  }

  /** Kills Open vSwitch and its database, and starts them again. The agent lives on. */
  public void restart(String switchName) {
    call("restart", switchName);
  }

  public String attachWith(String switchName, String... options) {
    return run(switchName, Stream.concat(ATTACH.stream(), Stream.of(options)).toList());
  }

  /** Calls a method of the tool's {@code Rack}. */
  public synchronized JsonNode call(String method, Object... arguments) {
    try {
      var request = Stream.concat(Stream.of(method), Stream.of(arguments)).toList();
      requests.write(Json.MAPPER.writeValueAsString(request) + "\n");
      requests.flush();
      String line = answers.readLine();
      if (line == null) {
        throw new IllegalStateException(
            "the rack ended with code "
                + process.onExit().join().exitValue()
                + ": "
                + Files.readString(log));
      }
      JsonNode answer = Json.MAPPER.readTree(line);
      if (answer.has("error")) {
        throw new IllegalStateException(answer.get("error").asString());
      }
      return answer.get("result");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs a program on a hypervisor or in a machine, and returns what it printed. */
  public String run(String host, List<String> words) {
    return call("run", host, words).asString();
  }

  @Override
  public List<String> names() {
    return SWITCHES;
  }

  @Override
  public String vsctl(String switchName, List<String> arguments) {
    return run(switchName, Stream.concat(Stream.of("ovs-vsctl"), arguments.stream()).toList());
  }

  @Override
  public String appctl(String switchName, String command, String... arguments) {
    return call("control", switchName, command, arguments).asString();
  }

  @Override
  public List<String> addDevice(Plug plug) {
    call("add_tap", plug.switchName(), plug.device());
    return List.of();
  }

  @Override
  public void removeDevice(Plug plug) {
    call("remove_tap", plug.switchName(), plug.device());
  }

  @Override
  public List<Frame> exchange(List<Frame> frames) {
    var hex = HexFormat.of();
    var out = new ArrayList<Frame>();
    List<List<Frame>> batches =
        frames.stream().gather(Gatherers.windowFixed(FRAMES_AT_ONCE)).toList();
    for (List<Frame> some : frames.isEmpty() ? List.of(frames) : batches) {
      var sent =
          some.stream()
              .map(
                  f -> List.of(f.plug().switchName(), f.plug().device(), hex.formatHex(f.bytes())));
      for (JsonNode each : call("exchange", sent.toList())) {
        var plug = new Plug(each.get(0).asString(), each.get(1).asString());
        out.add(new Frame(plug, hex.parseHex(each.get(2).asString())));
      }
    }
    return out;
  }

  @Override
  public void close() {
    try {
      requests.close();
    } catch (IOException _) {
      process.destroy();
    }
    process.onExit().join();
  }
}
