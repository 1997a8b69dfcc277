package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.universal.Lease;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DhcpServerTest {
  private static final int OPTIONS = Headers.IP + Headers.IP_BYTES + 8 + 240;

  /** It broadcasts only at its first retry after the rebinding time. */
  private static final int LONGEST_RETRY_OF_DHCLIENT = 22;

  private static final int RENEWAL = 58;
  private static final int REBINDING = 59;

  /** By how much systemd-networkd may bring its two timers together. */
  private static final int FUZZ_OF_NETWORKD = 2;

  @Test
  void aGuestOfASubnetThatMovedBroadcastsWithin40Seconds() {
    assertThat(offered(REBINDING) + LONGEST_RETRY_OF_DHCLIENT).isLessThan(40);
  }

  @Test
  void aGuestThatStallsForFiveSecondsStillRenewsBeforeItRebinds() {
    assertThat(offered(REBINDING) - offered(RENEWAL) - FUZZ_OF_NETWORKD).isGreaterThanOrEqualTo(5);
  }

  private static int offered(int option) {
    ByteBuf discover = Unpooled.buffer().writeZero(8).writeInt(0x0101_0600).writeZero(232);
    discover.writeInt(0x6382_5363).writeInt(0x3501_01ff);
    var lease = new Lease(2, 24, 1, true, List.of(), List.of());
    ByteBuf offer =
        Unpooled.wrappedBuffer(
            DhcpServer.answer(Headers.ip(1, 0, -1, 0, 17, discover), lease, 1450));

    Map<Integer, ByteBuf> options = new HashMap<>();
    for (offer.readerIndex(OPTIONS); offer.getByte(offer.readerIndex()) != -1; ) {
      options.put((int) offer.readUnsignedByte(), offer.readSlice(offer.readUnsignedByte()));
    }
    return options.get(option).getInt(0);
  }
}
