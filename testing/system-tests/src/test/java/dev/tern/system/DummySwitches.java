package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.launcher.Waiting;
import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/**
 * The switches of {@code tern up --ovs}, whose interfaces are dummies. It follows their packet
 * counters to know when a frame has ended its journey, so every one of them must be running.
 */
final class DummySwitches implements Fabric.Switches {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  /** A dummy port's queue holds 100 frames, and drops the rest. */
  private static final int FRAMES_AT_ONCE = 64;

  private static final int PCAP_HEADER = 24;
  private static final int PCAP_RECORD_HEADER = 16;
  private static final Pattern PORT_COUNTERS =
      Pattern.compile("port \\d+: (\\S+) .*\\s+RX packets:(\\d+).*\\s+TX packets:(\\d+)");

  /** Sums over all switches. */
  private record Counters(long fromMachines, long onTheWire) {}

  private final LocalCluster cluster;
  private final List<Node> switches;
  private final Map<Plug, Long> capturedBytesRead = new LinkedHashMap<>();

  DummySwitches(LocalCluster cluster) {
    this.cluster = cluster;
    this.switches = cluster.nodes().stream().filter(OpenVSwitch::is).toList();
    // The agents' probes would pass for frames that are still on their way.
    for (Node node : switches) {
      new OpenVSwitch(node)
          .vsctl(List.of("br-set-external-id", OpenVSwitch.BRIDGE, "tern-probes", "off"));
    }
  }

  private OpenVSwitch ovs(String switchName) {
    return new OpenVSwitch(cluster.node(switchName));
  }

  @Override
  public List<String> names() {
    return switches.stream().map(Node::name).toList();
  }

  @Override
  public String vsctl(String switchName, List<String> arguments) {
    return ovs(switchName).vsctl(arguments);
  }

  @Override
  public String appctl(String switchName, String command, String... arguments) {
    return OvsControl.call(cluster.node(switchName), command, List.of(arguments));
  }

  @Override
  public List<String> addDevice(Plug plug) {
    capturedBytesRead.putIfAbsent(plug, (long) PCAP_HEADER);
    return List.of("type=dummy", "options:tx_pcap=" + capture(plug).getFileName());
  }

  @Override
  public void removeDevice(Plug plug) {}

  @Override
  public List<Frame> exchange(List<Frame> frames) {
    frames.stream().gather(Gatherers.windowFixed(FRAMES_AT_ONCE)).forEach(this::sendAndSettle);
    var received = new ArrayList<Frame>();
    capturedBytesRead.replaceAll((plug, from) -> readCapture(plug, from, received));
    return received;
  }

  private void sendAndSettle(List<Frame> frames) {
    Counters before = counters();
    Map<Plug, List<String>> calls = new LinkedHashMap<>();
    for (Frame frame : frames) {
      calls
          .computeIfAbsent(frame.plug(), plug -> new ArrayList<>(List.of(plug.device())))
          .add(HexFormat.of().formatHex(frame.bytes()));
    }
    calls.forEach(
        (plug, words) ->
            OvsControl.call(cluster.node(plug.switchName()), "netdev-dummy/receive", words));
    // A switch forwards a frame in the same step that counts it. Once all have been counted,
    // nothing more enters a wire, and the wires only have to drain.
    long sent = before.fromMachines() + frames.size();
    assertThat(Waiting.until(LIMIT, () -> counters().fromMachines() == sent))
        .as("the switches took every frame")
        .isTrue();
    assertThat(Waiting.until(LIMIT, () -> counters().onTheWire() == before.onTheWire()))
        .as("the wires between the switches drained")
        .isTrue();
  }

  private Counters counters() {
    long fromMachines = 0;
    long onTheWire = 0;
    for (Node node : switches) {
      Matcher port = PORT_COUNTERS.matcher(OvsControl.call(node, "dpctl/show", List.of("-s")));
      while (port.find()) {
        String device = port.group(1);
        if (device.startsWith("vm")) {
          fromMachines += Long.parseLong(port.group(2));
        } else if (device.equals("wire")) {
          onTheWire -= Long.parseLong(port.group(2));
        } else if (Character.isDigit(device.charAt(0))) { // Named after the peer's address.
          onTheWire += Long.parseLong(port.group(3));
        }
      }
    }
    return new Counters(fromMachines, onTheWire);
  }

  private Path capture(Plug plug) {
    return ovs(plug.switchName()).folder().resolve(plug.device() + ".pcap");
  }

  /** Adds the frames from an offset on, and returns the offset after them. */
  private long readCapture(Plug plug, long from, List<Frame> frames) {
    var path = capture(plug).toFile();
    if (path.length() <= from) {
      return from;
    }
    try (var file = new RandomAccessFile(path, "r")) {
      byte[] fresh = new byte[(int) (file.length() - from)];
      file.seek(from);
      file.readFully(fresh);
      var records = ByteBuffer.wrap(fresh).order(ByteOrder.nativeOrder());
      while (records.hasRemaining()) {
        byte[] frame = new byte[records.getInt(records.position() + 8)];
        records.position(records.position() + PCAP_RECORD_HEADER).get(frame);
        frames.add(new Frame(plug, frame));
      }
      return from + fresh.length;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
