package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.launcher.Waiting;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/**
 * Plays the virtual machines of a cluster that was started with {@code --ovs}: plugs them in, sends
 * their frames and collects what they receive. It follows the switches' packet counters, so a frame
 * that has not come out when {@link #send} returns was dropped. Use it from one thread at a time,
 * while every real switch is running.
 */
public final class Fabric {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  /** A dummy port's queue holds 100 frames, and drops the rest. */
  private static final int FRAMES_AT_ONCE = 64;

  private static final int PCAP_HEADER = 24;
  private static final int PCAP_RECORD_HEADER = 16;
  private static final Pattern PORT_COUNTERS =
      Pattern.compile("port \\d+: (\\S+) .*\\s+RX packets:(\\d+).*\\s+TX packets:(\\d+)");

  /** Where a virtual machine is plugged in. */
  public record Plug(String switchName, int ofport) {
    private String device() {
      return "vm" + ofport;
    }
  }

  /** An Ethernet frame, and the plug that it enters or leaves the switch by. */
  public record Frame(Plug plug, byte[] bytes) {
    @Override
    public String toString() {
      return plug + " " + HexFormat.of().formatHex(bytes);
    }
  }

  /** Sums over all switches. */
  private record Counters(long fromMachines, long onTheWire) {}

  private final LocalCluster cluster;
  private final List<Node> switches;
  private final Map<Plug, Long> capturedBytesRead = new LinkedHashMap<>();

  public Fabric(LocalCluster cluster) {
    this.cluster = cluster;
    this.switches = cluster.nodes().stream().filter(OpenVSwitch::is).toList();
  }

  /** A switch's {@code ovs-ofctl}, {@code ovs-vsctl} and {@code ovs-appctl}. */
  public OpenVSwitch ovs(String switchName) {
    return new OpenVSwitch(cluster.node(switchName));
  }

  /** Plugs in those that are not yet. Many in one call cost little more than one. */
  public void plug(List<Plug> plugs) {
    Map<String, List<String>> commands = new HashMap<>();
    for (Plug plug : plugs) {
      if (capturedBytesRead.putIfAbsent(plug, (long) PCAP_HEADER) == null) {
        List<String> words = commands.computeIfAbsent(plug.switchName(), _ -> new ArrayList<>());
        words.addAll(List.of("--", "add-port", OpenVSwitch.BRIDGE, plug.device()));
        words.addAll(List.of("--", "set", "interface", plug.device(), "type=dummy"));
        words.add("ofport_request=" + plug.ofport());
        words.add("options:tx_pcap=" + capture(plug).getFileName());
      }
    }
    commands.forEach((name, words) -> ovs(name).vsctl(words));
  }

  /**
   * Empties the switches' caches of verdicts. Open vSwitch brings them up to date by itself, but
   * only some milliseconds after it has confirmed a bundle.
   */
  public void forgetCachedVerdicts() {
    switches.forEach(node -> OvsControl.call(node, "revalidator/purge", List.of()));
  }

  /** Makes every switch forget the connections that it has tracked. */
  public void forgetConnections() {
    switches.forEach(node -> OvsControl.call(node, "dpctl/flush-conntrack", List.of()));
  }

  public List<Frame> send(Frame frame) {
    return send(List.of(frame));
  }

  /** Returns all that came out of any plug. Only frames from the same plug keep their order. */
  public List<Frame> send(List<Frame> frames) {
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
