package dev.tern.agent.answer;

import dev.tern.agent.answer.EditedPacket.Side;
import dev.tern.openflow.Action;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.Balanced;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;

/** Reads and rewrites a load balancer's fragments and ICMP errors, as {@link Balanced} says. */
final class BalancedPackets {
  private final Fragments fragments = new Fragments();
  private final Outbox out;

  BalancedPackets(Outbox out) {
    this.out = out;
  }

  static void register(HandlerRegistry handlers) {
    handlers.answers(Question.BALANCED, new BalancedPackets(handlers.out)::answer);
  }

  void answer(PacketIn packet, long now) {
    if (packet.get(Balanced.DECIDED) == 0) {
      fragments.take(packet, now, this::read);
    } else {
      out.resume(packet, Question.BALANCED, rewritten(packet));
    }
  }

  /** An error quotes a packet that went the other way, and must be for that packet's sender. */
  private Consumer<PacketIn> read(PacketIn first) {
    var outer = EditedPacket.in(first.frame());
    boolean error = outer.isIcmp() && DatagramPiece.in(first.frame()).isWhole();
    EditedPacket flow = error ? outer.quote() : outer;
    if (error
        ? !flow.address(Side.SOURCE).equals(outer.address(Side.DESTINATION))
        : !flow.hasPorts()) {
      return _ -> {};
    }
    Side server = error ? serverIn(first).other() : serverIn(first);
    ByteBuf client = flow.address(server.other());
    int service = flow.hasPorts() ? flow.port(server) : 0;
    int clientPort = flow.hasPorts() ? flow.port(server.other()) : 0;
    int portBits = clientPort >>> Balanced.FIRST_PORT_BIT;
    Action[] found = {
      Action.set(Balanced.PROTOCOL, flow.protocol()),
      Action.set(Balanced.SERVICE, service),
      Action.set(Balanced.PORTS, (long) clientPort << Short.SIZE | service),
      Action.set(Balanced.CLIENT_ADDRESS, client.getUnsignedInt(client.capacity() - Integer.BYTES)),
      Action.set(Balanced.CLIENT_PORT, portBits % (1 << Balanced.CLIENT_PORT.bits()))
    };
    return each -> out.handBack(each, Question.BALANCED, found);
  }

  private static Side serverIn(PacketIn packet) {
    return packet.get(Balanced.ANSWER) == 1 ? Side.SOURCE : Side.DESTINATION;
  }

  private static byte[] rewritten(PacketIn packet) {
    byte[] frame = packet.frame().clone();
    var outer = EditedPacket.in(frame);
    if (outer.isIcmp()) {
      rewrite(outer.quote(), serverIn(packet).other(), packet);
    }
    rewrite(outer, serverIn(packet), packet);
    return frame;
  }

  private static void rewrite(EditedPacket packet, Side server, PacketIn as) {
    if (as.get(Balanced.HAIRPIN) == 1) {
      packet.setAddress(server.other(), packet.address(server));
    }
    packet.setAddress(
        server, Unpooled.copyLong(as.get(Balanced.SERVER_HIGH), as.get(Balanced.SERVER_LOW)));
    if (packet.hasPorts()) {
      packet.setPort(server, (int) as.get(Balanced.SERVICE));
    }
  }
}
