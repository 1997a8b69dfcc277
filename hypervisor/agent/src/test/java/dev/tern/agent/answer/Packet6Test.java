package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.answer.Packet6.End;
import dev.tern.openflow.Bits;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class Packet6Test {
  /** A payload that ends in what its checksum would be otherwise has a checksum of zero. */
  @Test
  void onlyUdpWritesAChecksumOfZeroAsAllOnes() {
    assertThat(checksum(Packet6.ICMP, checksum(Packet6.ICMP, 0))).isZero();
    assertThat(checksum(Packet6.UDP, checksum(Packet6.UDP, 0))).isEqualTo(0xffff);
  }

  private static int checksum(int protocol, int lastWord) {
    var end = new End(2, new Bits(1, 1));
    byte[] frame =
        Packet6.frame(end, end, 1, protocol, Unpooled.buffer().writeZero(8).writeShort(lastWord));
    return Packet6.in(frame).payload().getUnsignedShort(protocol == Packet6.UDP ? 6 : 2);
  }
}
