package dev.tern.chassis.session;

import dev.tern.node.Link;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * Tends the two things of a port's that no bundle can hold: its meter, and its connection tracking
 * zone. They share a number, and one of the port's rules does nothing but apply that meter.
 *
 * <p>Neither message needs the version's fence. A meter is never changed or deleted, since deleting
 * one would delete its rules. A zone is emptied only once its port has left, and the next port to
 * come gets another.
 */
final class PortLimits {
  private static final int XID = 0x7ffe_0000;
  private static final int PACKETS_PER_SECOND = 1_000;
  private static final int BURST = 1_000;

  private PortLimits() {}

  /** Appends what must come before this rule is added. */
  static void prepare(ByteBuf out, EncodedRule added) {
    int meter = added.soleMeter();
    if (meter != 0) {
      Messages.addMeter(out, XID, meter, PACKETS_PER_SECOND, BURST);
    }
  }

  /** Frees the connections of the ports whose rules a committed bundle has deleted. */
  static void release(Link link, List<EncodedRule> deleted) {
    for (int i = 0; i < deleted.size(); i++) {
      int zone = deleted.get(i).soleMeter();
      if (zone > 0 && zone <= 0xffff) {
        link.send(Messages.flushZone(link.buffer(24), XID, zone));
      }
    }
  }

  /**
   * Whether this answers one of those messages, and can be ignored. Mostly it says that the meter
   * exists. If the meter could not be made, the switch refuses the bundle too.
   */
  static boolean answeredBy(Reply reply) {
    return reply.xid() == XID;
  }
}
