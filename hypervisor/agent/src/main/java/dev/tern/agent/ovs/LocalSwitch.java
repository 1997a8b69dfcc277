package dev.tern.agent.ovs;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.SocketException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Tern's bridge on this machine.
 *
 * @param folder where Open vSwitch has its sockets
 */
public record LocalSwitch(Path folder, String bridge) {
  /** Linux draws it anew each time that the machine boots. */
  public static final String BOOT = readBoot();

  private static final int HELLO_BYTES = 8;

  private static String readBoot() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException _) {
      return "unknown";
    }
  }

  /** A file of the agent's own, which lasts until the machine boots. */
  public Path ownFile(String ending) {
    return folder.resolve("tern-agent-" + bridge + "." + ending);
  }

  public SwitchLink openFlow() throws IOException {
    return new SwitchLink(openFlowSocket());
  }

  /** As {@link #ask}, for messages that have an answer only if they are refused. */
  public void tell(int version, ByteBuf messages) throws IOException {
    if (ask(version, messages).hasRemaining()) {
      throw new IOException("the switch refuses");
    }
  }

  /**
   * Sends messages of an older OpenFlow version, and returns all that the switch says after its
   * hello. It hangs up once it has obeyed.
   */
  public ByteBuffer ask(int version, ByteBuf messages) throws IOException {
    try (var link = SocketChannel.open(UnixDomainSocketAddress.of(openFlowSocket()))) {
      link.write(ByteBuffer.allocate(HELLO_BYTES).putInt(0, version << 24 | HELLO_BYTES));
      link.write(messages.nioBuffer());
      var said = ByteBuffer.wrap(Channels.newInputStream(link.shutdownOutput()).readAllBytes());
      if (said.limit() < HELLO_BYTES || said.limit() < said.getShort(2)) {
        throw new IOException("the switch hung up");
      }
      return said.position(said.getShort(2)).slice();
    }
  }

  public Path openFlowSocket() {
    return folder.resolve(bridge + ".mgmt");
  }

  /** A table's rules with their counters, as {@code ovs-ofctl} prints them. */
  public String counters(int table) throws IOException {
    String target = "unix:" + openFlowSocket();
    return Program.run(
        List.of(
            "ovs-ofctl", "-OOpenFlow15", "--timeout=10", "dump-flows", target, "table=" + table));
  }

  /** Hands on each tracked connection. The kernel's are read without holding the switch up. */
  public void connections(Bridge read, Consumer<String> lines) throws IOException {
    if (read.onKernel()) {
      Program.run(List.of("ovs-dpctl", "dump-conntrack", read.datapath()), lines);
    } else {
      String target = "--target=" + controlSocket();
      Program.run(List.of("ovs-appctl", target, "dpctl/dump-conntrack", read.datapath()), lines);
    }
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

  /** Names the files of the switch's own key and certificate. */
  public void setKeyPair(Path key, Path certificate) throws IOException {
    var row = Map.of("private_key", key.toString(), "certificate", certificate.toString());
    transact(List.of(Map.of("op", "update", "table", "SSL", "where", List.of(), "row", row)));
  }

  /**
   * Sets one key of {@code external_ids}, in the interfaces with these UUIDs that are still there.
   */
  public void setExternalId(String key, Map<String, String> byUuid) throws IOException {
    List<Map<String, ?>> operations = new ArrayList<>();
    byUuid.forEach(
        (uuid, value) ->
            operations.add(
                Map.of(
                    "op",
                    "mutate",
                    "table",
                    "Interface",
                    "where",
                    List.of(List.of("_uuid", "==", List.of("uuid", uuid))),
                    "mutations",
                    List.of(
                        List.of("external_ids", "delete", key),
                        List.of(
                            "external_ids",
                            "insert",
                            List.of("map", List.of(List.of(key, value))))))));
    transact(operations);
  }

  /** Runs operations on the database as one transaction, and gives the result of each. */
  JsonNode transact(List<?> operations) throws IOException {
    try (var link = new JsonRpc(database())) {
      link.call(
          0, "transact", Stream.concat(Stream.of(Database.NAME), operations.stream()).toList());
      JsonNode answer = link.receive();
      for (JsonNode error : answer.findValues("error")) {
        if (!error.isNull()) {
          throw new IOException("the database refuses: " + error);
        }
      }
      return answer.path("result");
    }
  }

  private static boolean isControlSocket(Path file) {
    String name = file.getFileName().toString();
    return name.startsWith("ovs-vswitchd.") && name.endsWith(".ctl");
  }

  /** Its name is that in /proc. */
  public record OpenFile(long process, int descriptor, String name) {}

  /** What {@code ovs-vswitchd} has open. Empty if it runs in a container. */
  public List<OpenFile> openFiles() throws IOException {
    List<OpenFile> open = new ArrayList<>();
    try (DirectoryStream<Path> sockets =
        Files.newDirectoryStream(folder, LocalSwitch::isControlSocket)) {
      for (Path socket : sockets) {
        Path process = Path.of("/proc", socket.getFileName().toString().split("\\.", -1)[1]);
        if (target(process.resolve("exe")).contains("ovs-vswitchd")) {
          try (Stream<Path> files = Files.list(process.resolve("fd"))) {
            files.forEach(
                file -> open.add(new OpenFile(number(process), number(file), target(file))));
          }
        }
      }
    }
    return open;
  }

  private static int number(Path inProc) {
    return Integer.parseInt(inProc.getFileName().toString());
  }

  private static String target(Path link) {
    try {
      return Files.readSymbolicLink(link).toString();
    } catch (IOException _) {
      return "";
    }
  }

  /** Does what {@code ovs-appctl} does. */
  public String control(String command, List<String> arguments) throws IOException {
    try (var link = new JsonRpc(controlSocket())) {
      link.call(0, command, arguments);
      JsonNode answer = link.receive();
      if (answer.hasNonNull("error")) {
        throw new IOException(command + ": " + answer.get("error").asString("").strip());
      }
      return answer.path("result").asString("");
    }
  }

  /**
   * It goes by the socket and not by a process id, which means nothing if the switch runs in a
   * container. A switch that was killed leaves its socket behind.
   */
  private Path controlSocket() throws IOException {
    try (DirectoryStream<Path> sockets =
        Files.newDirectoryStream(folder, LocalSwitch::isControlSocket)) {
      for (Path socket : sockets) {
        try (var _ = new JsonRpc(socket)) {
          return socket;
        } catch (SocketException _) {
          // Try the next.
        }
      }
    }
    throw new IOException("no control socket of ovs-vswitchd answers in " + folder);
  }
}
