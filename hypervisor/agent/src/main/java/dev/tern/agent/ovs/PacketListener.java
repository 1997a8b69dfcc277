package dev.tern.agent.ovs;

import dev.tern.openflow.Action;
import dev.tern.openflow.PacketIn;

/**
 * The connections that the agent's own rules hand packets to. The switch gives a packet to all that
 * have its id, so no two share one.
 */
public enum PacketListener {
  TUNNEL_PROBES(0x7e01),
  SILENT_DEVICES(0x7e02),
  HAND_OVERS(0x7e03);

  private final int id;

  PacketListener(int id) {
    this.id = id;
  }

  /** Hands the packet to this connection. */
  public Action action() {
    return new Action.Controller(id, "00");
  }

  public void subscribe(SwitchLink link, int xid) {
    PacketIn.subscribe(link.out(), xid, id);
  }
}
