package dev.tern.launcher;

import java.nio.file.Path;
import java.util.List;

/** Runs Open vSwitch's own tools on one of a local cluster's real switches. */
public record OpenVSwitch(Node node) {
  /** The bridge that Tern programs. */
  public static final String BRIDGE = "br-int";

  public OpenVSwitch {
    if (!is(node)) {
      throw new IllegalArgumentException(node + " is not an Open vSwitch");
    }
  }

  /** Whether a node is a real switch, as opposed to a controller or a simulated one. */
  public static boolean is(Node node) {
    return !node.isController() && node.log() == null;
  }

  public Path folder() {
    return Path.of(node.data());
  }

  public String vsctl(List<String> arguments) {
    return run("ovs-vsctl --timeout=60", arguments);
  }

  public String appctl(String... arguments) {
    return run("ovs-appctl --timeout=60", List.of(arguments));
  }

  public String ofctl(String... arguments) {
    return run("ovs-ofctl --timeout=60 --no-names -O OpenFlow15", List.of(arguments));
  }

  /** How many other switches it can send to, or -1 while it does not answer. */
  long connectedWires() {
    try {
      String states = appctl("netdev-dummy/conn-state");
      return states.lines().filter(line -> line.endsWith(": connected")).count();
    } catch (IllegalStateException _) {
      return -1;
    }
  }

  private String run(String tool, List<String> arguments) {
    return Shell.run(
        "OVS_RUNDIR=" + Shell.quote(node.data()) + " " + tool + " " + Shell.quote(arguments));
  }
}
