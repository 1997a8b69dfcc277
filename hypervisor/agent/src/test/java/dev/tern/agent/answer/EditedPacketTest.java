package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.answer.EditedPacket.Side;
import dev.tern.openflow.Bits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

/** An edited packet is the one that would have been made with those addresses. */
class EditedPacketTest {
  private static final Packet6.End CLIENT = new Packet6.End(1, new Bits(0xfd00L << 48, 7));

  /** The ports bring about every value of each checksum. */
  @Test
  void anIpv6ErrorAndItsQuoteKeepTheirSums() {
    var member = new Packet6.End(2, new Bits(0x2001_0db8L << 32, 0xffff_0000_1234L));
    var balancer = new Packet6.End(2, new Bits(0xfd01L << 48, 9));
    ByteBuf address = Packet6.writeAddress(Unpooled.buffer(), balancer.ip());
    byte[] sent = error6(member, 8080);
    for (int port = 0; port <= 0xffff; port++) {
      assertThat(edited(sent, address, port)).isEqualTo(error6(balancer, port));
    }
  }

  @Test
  void soDoesAnIpv4ErrorWhoseQuoteHasNoSum() {
    for (int protocol : new int[] {6, Packet6.UDP}) {
      byte[] sent = error(protocol, 0x0a00_0105, 8080);
      for (int port = 0; port <= 0xffff; port++) {
        assertThat(edited(sent, Unpooled.copyInt(0xcb00_0000 | port), port))
            .isEqualTo(error(protocol, 0xcb00_0000 | port, port));
      }
    }
  }

  private static byte[] edited(byte[] sent, ByteBuf server, int port) {
    byte[] frame = sent.clone();
    var error = EditedPacket.in(frame);
    error.quote().setAddress(Side.DESTINATION, server);
    error.quote().setPort(Side.DESTINATION, port);
    error.setAddress(Side.SOURCE, server);
    return frame;
  }

  private static byte[] error6(Packet6.End server, int port) {
    byte[] request = Packet6.frame(CLIENT, server, 9, Packet6.UDP, ports(port));
    return Packet6.frame(server, CLIENT, 9, Packet6.ICMP, quoting(request));
  }

  private static byte[] error(int protocol, int server, int port) {
    ByteBuf icmp = quoting(Headers.ip(2, 1, server, 7, protocol, ports(port)));
    Headers.seal(icmp, 2);
    return Headers.ip(1, 2, 7, server, 1, icmp);
  }

  private static ByteBuf ports(int server) {
    return Unpooled.buffer().writeShort(40_000).writeShort(server).writeShort(8).writeShort(0);
  }

  private static ByteBuf quoting(byte[] frame) {
    return Unpooled.buffer()
        .writeLong(3L << 56)
        .writeBytes(frame, Headers.IP, frame.length - Headers.IP);
  }
}
