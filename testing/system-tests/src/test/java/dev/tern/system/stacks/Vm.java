package dev.tern.system.stacks;

import static dev.tern.system.Fabric.labelled;

import dev.tern.system.Fabric;
import dev.tern.system.Rack;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A virtual machine with Linux's TCP/IP stack, and the interface that its hypervisor plugs in. */
final class Vm {
  /** What the documentation gives guests on a network of 1,500. */
  static final int MTU = 1450;

  private final Rack rack;
  private final String device;
  private Port port;
  private String switchName;
  private boolean migrates;
  private String prepared = "";

  Vm(Rack rack, String device, Port port, String switchName, String howMade) {
    this.rack = rack;
    this.device = device;
    this.switchName = switchName;
    rack.call(howMade, device, switchName, device, MTU);
    poseAs(port);
  }

  /** Takes a port's MAC and IP, as anyone with root in the VM can. */
  void poseAs(Port other) {
    port = other;
    rack.call("configure", device, port.mac(), port.ip() + "/24", port.gateway());
  }

  Port port() {
    return port;
  }

  String device() {
    return device;
  }

  String switchName() {
    return switchName;
  }

  /** Plugs in rightly, and waits until the port is up. */
  void plug() {
    plugWith(labelled(port.label()));
    port.awaitUp();
  }

  /** Plugs in with these settings of the interface. As libvirt does, it replaces any namesake. */
  void plugWith(String... settings) {
    var words = new ArrayList<>(List.of("--if-exists", "del-port", device));
    words.addAll(List.of("--", "add-port", "br-int", device));
    for (String setting : settings) {
      words.addAll(List.of("--", "set", "interface", device, setting));
    }
    rack.vsctl(switchName, words);
  }

  void relabel(String label) {
    rack.vsctl(switchName, List.of("set", "interface", device, labelled(label)));
  }

  void unlabel() {
    rack.vsctl(switchName, List.of("remove", "interface", device, "external_ids", "iface-id"));
  }

  void unplug() {
    rack.vsctl(switchName, List.of("--if-exists", "del-port", device));
  }

  /** Moves to another hypervisor, with its connections open. */
  void migrate(String destination) {
    port.bind(destination);
    moveTo(destination);
    port.awaitUp();
  }

  /** Goes to another hypervisor, and is plugged in there. Its port is not patched. */
  void moveTo(String destination) {
    unplug();
    rack.call("move", device, destination);
    switchName = destination;
    plugWith(labelled(port.label()));
  }

  /**
   * For one that {@link Site#migrant} made: plugs in a second interface, which it does not use yet.
   */
  void prepare(String destination) {
    migrates = true;
    prepared = destination;
    rack.call("prepare_migration", device, destination);
    rack.vsctl(
        destination,
        List.of(
            "add-port",
            "br-int",
            device,
            "--",
            "set",
            "interface",
            device,
            labelled(port.label())));
    Site.await(
        this + " is mapped there",
        () -> new Fabric(rack).mapped(new Fabric.Plug(destination, device), port.label()));
  }

  /** Goes on at the interface that was prepared. */
  void switchOver() {
    rack.call("arrive", device, Fabric.announcement(port.mac()));
    new Fabric(rack).awaitHeard(new Fabric.Plug(prepared, device));
    rack.call("switch_over", device);
  }

  /** Starts a program that runs until the VM is destroyed, and gives its process id. */
  int start(String command) {
    return rack.call("start_program", device, List.of(command.split(" "))).asInt();
  }

  /**
   * Pings every 10 ms. Gives how many were {@code sent}, which were {@code lost}, and the longest
   * {@code gap} in seconds.
   */
  JsonNode pingDuring(String ip, double patienceSeconds, Runnable work) {
    rack.call("start_pings", device, ip, Rack.KERNEL ? 0.05 : 0.01);
    work.run();
    return rack.call("stop_pings", device, patienceSeconds);
  }

  /** Its device vanishes, and nobody unplugs it. */
  void crash() {
    rack.call("remove_machine", device);
  }

  /** After a crash, a new VM starts whose device has the same name. That is not yet set up. */
  void startNamesake() {
    rack.call("add_machine", device, switchName, device, MTU, false);
    poseAs(port);
  }

  void setUp() {
    onHypervisor("ip link set %s up");
  }

  /** Runs a command on its hypervisor, with its device's name for the {@code %s}. */
  String onHypervisor(String command) {
    return rack.run(switchName, List.of(command.formatted(device).split(" ")));
  }

  boolean mappedAs(String label) {
    return new Fabric(rack).mapped(new Fabric.Plug(switchName, device), label);
  }

  void destroy() {
    Rack.SWITCHES.stream()
        .filter(name -> name.equals(switchName) || migrates)
        .forEach(name -> rack.vsctl(name, List.of("--if-exists", "del-port", device)));
    rack.call("remove_machine", device);
  }

  String run(String command) {
    return rack.run(device, List.of(command.split(" ")));
  }

  boolean pings(String ip, int bytes) {
    return rack.call("ping", device, ip, bytes, Site.PATIENCE_SECONDS).asBoolean();
  }

  /** For a caller that tries again. */
  boolean pingsAtOnce(String ip) {
    return rack.call("ping", device, ip, 56, Site.RETRY_SECONDS).asBoolean();
  }

  /** Whether a ping that should be refused is answered. */
  boolean pingIntrudes(String ip) {
    return rack.call("ping", device, ip, 56, Site.UNTIL_OVERTAKEN).asBoolean();
  }

  boolean pings(Vm other) {
    return pings(other.port.ip(), 56);
  }

  /** Opens a connection, and for UDP sends its first datagram. Fails the test if it cannot. */
  Connection connect(String protocol, Vm server, int service) {
    return connect(protocol, 0, server, service);
  }

  Connection connect(String protocol, int source, Vm server, int service) {
    return open(protocol, source, server, service, Site.PATIENCE_SECONDS)
        .filter(connection -> connection.forwards().carries(100))
        .orElseThrow(
            () ->
                new AssertionError(
                    this + " cannot reach " + protocol + " " + service + " of " + server));
  }

  /** UDP sockets on which nothing has been sent. */
  Connection unusedUdp(Vm server, int service) {
    return open("udp", 0, server, service, 0).orElseThrow();
  }

  /** Whether a connection that should be refused gets through. */
  boolean intrudes(String protocol, Vm server, int service) {
    return open(protocol, 0, server, service, Site.UNTIL_OVERTAKEN)
        .filter(
            open ->
                protocol.equals("tcp") || !Connection.leaking(List.of(open.forwards())).isEmpty())
        .isPresent();
  }

  private Optional<Connection> open(
      String protocol, int source, Vm server, int service, double seconds) {
    String serverIp = server.port.ip();
    JsonNode ends =
        rack.call(
            "connect",
            protocol,
            device,
            port.ip(),
            source,
            server.device,
            serverIp,
            service,
            seconds);
    if (ends.isNull()) {
      return Optional.empty();
    }
    String name = "%s from %s:%s to %s:%d".formatted(protocol, this, ends.get(2), server, service);
    return Optional.of(new Connection(rack, name, ends.get(0).asInt(), ends.get(1).asInt()));
  }

  /** Opens TCP connections and abandons them, until it has that many or no more open. */
  int hoard(Vm server, int service, int most) {
    double patience = Site.PATIENCE_SECONDS / 3;
    return rack.call("hoard", device, server.device, server.port.ip(), service, most, patience)
        .asInt();
  }

  /** Sends these frames over and over, as fast as it can. */
  void floodDuring(List<byte[]> frames, Runnable work) {
    rack.call("start_flood", device, frames.stream().map(HexFormat.of()::formatHex).toList());
    try {
      work.run();
    } finally {
      rack.call("stop_flood", device);
    }
  }

  /** Sends frames past its own stack. */
  void inject(byte[]... frames) {
    rack.call("inject", device, Stream.of(frames).map(HexFormat.of()::formatHex).toList());
  }

  /** The frames that have reached its interface since the last call, in hex. */
  List<String> overheard() {
    return rack.call("overheard", device).valueStream().map(JsonNode::asString).toList();
  }

  @Override
  public String toString() {
    return port.toString();
  }
}
