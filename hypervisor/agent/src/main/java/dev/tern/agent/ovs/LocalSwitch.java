package dev.tern.agent.ovs;

import java.io.IOException;
import java.net.SocketException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Tern's bridge on this machine.
 *
 * @param folder where Open vSwitch has its sockets
 */
public record LocalSwitch(Path folder, String bridge) {
  /** A file of the agent's own, which lasts until the machine boots. */
  public Path ownFile(String ending) {
    return folder.resolve("tern-agent-" + bridge + "." + ending);
  }

  public SwitchLink openFlow() throws IOException {
    return new SwitchLink(openFlowSocket());
  }

  public Path openFlowSocket() {
    return folder.resolve(bridge + ".mgmt");
  }

  Path database() {
    return folder.resolve("db.sock");
  }

  /** Runs {@code ovs-vsctl}, without waiting for the switch to obey. */
  public void vsctl(List<String> arguments) throws IOException {
    var command =
        new ArrayList<>(
            List.of("ovs-vsctl", "--timeout=10", "--no-wait", "--db=unix:" + database()));
    command.addAll(arguments);
    Program.run(command);
  }

  private static boolean isControlSocket(Path file) {
    String name = file.getFileName().toString();
    return name.startsWith("ovs-vswitchd.") && name.endsWith(".ctl");
  }

  /**
   * Does what {@code ovs-appctl} does. It goes by the socket and not by a process id, which means
   * nothing if the switch runs in a container. A switch that was killed leaves its socket behind.
   */
  public String control(String command, List<String> arguments) throws IOException {
    try (DirectoryStream<Path> sockets =
        Files.newDirectoryStream(folder, LocalSwitch::isControlSocket)) {
      for (Path socket : sockets) {
        try (var link = new JsonRpc(socket)) {
          link.call(0, command, arguments);
          JsonNode answer = link.receive();
          if (answer.hasNonNull("error")) {
            throw new IOException(command + ": " + answer.get("error").asString("").strip());
          }
          return answer.path("result").asString("");
        } catch (SocketException _) {
          // Try the next.
        }
      }
    }
    throw new IOException("no control socket of ovs-vswitchd answers in " + folder);
  }
}
