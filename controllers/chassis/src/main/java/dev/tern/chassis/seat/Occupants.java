package dev.tern.chassis.seat;

import dev.tern.node.Link;
import dev.tern.node.ProtocolException;
import dev.tern.openflow.Reply;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.Seat;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Who has each reserved number, as one OpenFlow connection shows it. It needs no database. */
final class Occupants {
  /** Of every message sent here. No job uses it. */
  static final int XID = 0x7fff_0000;

  private final Link link;
  private final Map<Integer, SwitchPort> ports = new HashMap<>();
  private final Set<Integer> beingMuted = new HashSet<>();
  private final Set<Integer> beingSetUp = new HashSet<>();
  private boolean known;

  Occupants(Link link) {
    this.link = link;
    link.send(SwitchPort.watchAll(link.buffer(48), XID));
  }

  /** Whether the switch has listed its ports. */
  boolean known() {
    return known;
  }

  @Nullable SwitchPort at(int number) {
    return ports.get(number);
  }

  boolean muted(int number) {
    SwitchPort port = at(number);
    return port != null && port.muted();
  }

  /** Whether a device that is set up has the number. */
  boolean up(int number) {
    SwitchPort port = at(number);
    return port != null && !port.down();
  }

  void setUp(int number) {
    SwitchPort port = at(number);
    if (port != null && port.down() && beingSetUp.add(number)) {
      link.send(port.setUp(link.buffer(32), XID));
    }
  }

  void listed(Reply.Ports part) {
    part.ports().forEach(this::put);
    known = !part.more();
  }

  /** Returns whether the port has just come to its number. */
  boolean changed(Reply.PortStatus status) {
    int number = status.port().number();
    beingMuted.remove(number);
    beingSetUp.remove(number);
    boolean vacant = ports.remove(number) == null;
    if (!status.gone()) {
      put(status.port());
    }
    return vacant && !status.gone();
  }

  /** A change fails only if the port has changed, and then its status follows. */
  void failed(Reply.Failure failure) {
    if (!known) {
      throw new ProtocolException("it will not list its ports: " + failure.error());
    }
  }

  private void put(SwitchPort port) {
    if (port.number() >= Seat.FIRST && port.number() <= Seat.TUNNEL) {
      ports.put(port.number(), port);
    }
  }

  /**
   * Mutes whatever has the number. Returns whether the switch has shown that nothing there hears.
   */
  boolean silence(int number) {
    SwitchPort port = at(number);
    if (port == null || port.muted()) {
      return true;
    }
    if (beingMuted.add(number)) {
      link.send(port.mute(link.buffer(32), XID));
    }
    return false;
  }
}
