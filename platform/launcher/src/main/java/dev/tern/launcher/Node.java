package dev.tern.launcher;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process of a cluster on this machine.
 *
 * @param pid the process as last started, or 0; only a hint, since anyone may rerun {@code command}
 * @param zone null in a cluster without zones
 * @param port a controller's HTTP port, or a switch's OpenFlow port
 * @param data the node's folder
 * @param output the file that takes its standard output and error
 * @param log a simulated switch's log of bundles
 */
public record Node(
    String name,
    Role role,
    @Nullable String zone,
    long pid,
    String host,
    int port,
    String data,
    String output,
    @Nullable String log,
    List<String> command) {
  Node withPid(long newPid) {
    return new Node(name, role, zone, newPid, host, port, data, output, log, command);
  }

  Node withZone(String newZone) {
    return new Node(name, role, newZone, pid, host, port, data, output, log, command);
  }

  public Node withCommand(List<String> newCommand) {
    return new Node(name, role, zone, pid, host, port, data, output, log, newCommand);
  }

  @JsonIgnore
  public boolean isController() {
    return role != Role.SWITCH;
  }

  @Override
  public String toString() {
    return name;
  }
}
