package dev.tern.system;

import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.launcher.Waiting;
import dev.tern.universal.Seat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * Plays virtual machines frame by frame: plugs them in, sends their frames and collects what they
 * receive. A frame that has not come out when {@link #send} returns was dropped. Use it from one
 * thread at a time.
 */
public final class Fabric {
  private static final Pattern NUMBERED = Pattern.compile("(?m)^\\s+((?:vm|tap)\\S+) (\\d+)/");

  /** A virtual machine's interface. The device's name starts with "vm". */
  public record Plug(String switchName, String device) {}

  /** An Ethernet frame, and the plug that it enters or leaves the switch by. */
  public record Frame(Plug plug, byte[] bytes) {
    @Override
    public String toString() {
      return plug + " " + HexFormat.of().formatHex(bytes);
    }
  }

  /** Instances of Open vSwitch, and the devices beside them. */
  public interface Switches {
    List<String> names();

    String vsctl(String switchName, List<String> arguments);

    String appctl(String switchName, String command, String... arguments);

    /** Returns the settings that an interface needs to use the device. */
    List<String> addDevice(Plug plug);

    void removeDevice(Plug plug);

    List<Frame> exchange(List<Frame> frames);
  }

  private final Switches switches;
  private final Set<Plug> plugged = new HashSet<>();
  private int rounds;

  /** On a cluster that was started with {@code --ovs}. */
  public Fabric(LocalCluster cluster) {
    this(new DummySwitches(cluster));
  }

  public Fabric(Switches switches) {
    this.switches = switches;
  }

  public Switches switches() {
    return switches;
  }

  /** The setting by which a hypervisor names the port that an interface belongs to. */
  public static String labelled(String ifaceId) {
    return "external_ids:iface-id=\"" + ifaceId + "\"";
  }

  /** The setting by which a hypervisor asks for a number. */
  public static String at(int ofport) {
    return "ofport_request=" + ofport;
  }

  /**
   * Gives interfaces these settings, and plugs in those that are not yet. Many in one call cost
   * little more than one.
   */
  public void plug(Map<Plug, List<String>> settings) {
    vsctlForEach(
        settings.keySet(),
        (plug, words) -> {
          var all = new ArrayList<>(settings.get(plug));
          if (plugged.add(plug)) {
            all.addAll(switches.addDevice(plug));
            words.addAll(List.of("--", "add-port", OpenVSwitch.BRIDGE, plug.device()));
          }
          all.forEach(each -> words.addAll(List.of("--", "set", "interface", plug.device(), each)));
        });
  }

  /**
   * Open vSwitch grants a number that is taken only when it next reconfigures, which any device of
   * the host can set off. It then makes both interfaces again, with their counters at zero.
   */
  public void settleNumbers() {
    Map<Plug, Integer> before;
    do {
      before = numbers();
      var change = List.of("set", "bridge", OpenVSwitch.BRIDGE, "other_config:round=" + rounds++);
      switches.names().forEach(name -> switches.vsctl(name, change));
    } while (!numbers().equals(before));
  }

  public void unplug(Collection<Plug> plugs) {
    vsctlForEach(plugs, (plug, words) -> words.addAll(List.of("--", "del-port", plug.device())));
    plugs.forEach(switches::removeDevice);
    plugs.forEach(plugged::remove);
  }

  public void unplugAll() {
    unplug(List.copyOf(plugged));
  }

  private void vsctlForEach(Collection<Plug> plugs, BiConsumer<Plug, List<String>> addWords) {
    Map<String, List<String>> commands = new HashMap<>();
    for (Plug plug : plugs) {
      addWords.accept(plug, commands.computeIfAbsent(plug.switchName(), _ -> new ArrayList<>()));
    }
    commands.forEach(switches::vsctl);
  }

  /** The number that each interface has now. */
  public Map<Plug, Integer> numbers() {
    var numbers = new HashMap<Plug, Integer>();
    for (String name : switches.names()) {
      NUMBERED
          .matcher(switches.appctl(name, "dpif/show"))
          .results()
          .forEach(
              each -> numbers.put(new Plug(name, each.group(1)), Integer.valueOf(each.group(2))));
    }
    return numbers;
  }

  /** Whether the switch's map gives the interface this label; or none, if that is empty. */
  public boolean mapped(Plug plug, String label) {
    String from = "in_port=" + numbers().get(plug) + ",";
    List<String> entries =
        switches
            .appctl(plug.switchName(), "bridge/dump-flows", OpenVSwitch.BRIDGE)
            .lines()
            .filter(rule -> rule.contains("table_id=240,") && rule.contains(from))
            .toList();
    String mark = Long.toHexString(Seat.mark(label));
    return label.isEmpty() ? entries.isEmpty() : entries.toString().contains(mark);
  }

  /** The RARP by which QEMU says that a machine with this MAC has arrived, in hex. */
  public static String announcement(String mac) {
    String own = mac.replace(":", "");
    return "ffffffffffff" + own + "80350001080006040003" + (own + "00000000").repeat(2);
  }

  /** Says that a migrating machine runs at this plug now, and waits until it gets its packets. */
  public void announce(Plug plug) {
    send(new Frame(plug, HexFormat.of().parseHex(announcement("02:00:00:00:00:01"))));
    awaitHeard(plug);
  }

  /** Waits until the agent has heard a frame from the interface. */
  public void awaitHeard(Plug plug) {
    var listening = Pattern.compile("table_id=246,.*in_port=" + numbers().get(plug) + ",");
    BooleanSupplier heard =
        () ->
            !listening
                .matcher(
                    switches.appctl(plug.switchName(), "bridge/dump-flows", OpenVSwitch.BRIDGE))
                .find();
    if (!Waiting.until(Duration.ofMinutes(1), heard)) {
      throw new AssertionError("the agent has not heard " + plug);
    }
    forgetCachedVerdicts();
  }

  /**
   * Empties the switches' caches of verdicts. Open vSwitch brings them up to date by itself, but
   * only some milliseconds after it has confirmed a bundle.
   */
  public void forgetCachedVerdicts() {
    switches.names().forEach(name -> switches.appctl(name, "revalidator/purge"));
  }

  /** Makes a switch forget the connections that it has tracked. */
  public void forgetConnections(String switchName) {
    switches.appctl(switchName, "dpctl/flush-conntrack");
  }

  public List<Frame> send(Frame frame) {
    return send(List.of(frame));
  }

  /** Returns all that came out of any plug. Only frames from the same plug keep their order. */
  public List<Frame> send(List<Frame> frames) {
    return switches.exchange(frames);
  }
}
