package dev.tern.agent.answer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.services.Mutations;
import dev.tern.universal.Lease;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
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

  @Test
  void theNamesAreGivenOnlyWhileTheAnswerFitsTheMtu() {
    String domain = "d".repeat(189);
    var routes = Collections.nCopies(10, new Lease.Route(1, 32, 1));
    var lease = new Lease(2, 24, 1, true, List.of(), routes, "web", domain);
    assertThat(
            new String(
                DhcpServer.answer(discover(), Lease.decode(lease.encode()), 1450), ISO_8859_1))
        .contains("web", domain);
    assertThat(new String(DhcpServer.answer(discover(), lease, 576), ISO_8859_1))
        .contains("web")
        .hasSizeLessThanOrEqualTo(Headers.IP + 576);
  }

  @Test
  void anySpoiledRequestGetsTheSameAddressOrNone() {
    var random = new Random(1);
    var lease = new Lease(2, 24, 1, true, List.of(), List.of(), "web", "shop.internal");
    Set<Integer> given = new HashSet<>();
    for (int i = 0; i < 20_000; i++) {
      try {
        byte[] reply = DhcpServer.answer(Mutations.of(discover(), random), lease, 1450);
        given.add(reply == null ? 0 : Unpooled.wrappedBuffer(reply).getInt(OPTIONS - 224));
      } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
        given.add(0); // It was cut short.
      }
    }
    assertThat(given).containsOnly(0, lease.ip());
  }

  private static byte[] discover() {
    ByteBuf discover = Unpooled.buffer().writeZero(8).writeInt(0x0101_0600).writeZero(232);
    discover.writeInt(0x6382_5363).writeInt(0x3501_01ff);
    return Headers.ip(1, 0, -1, 0, 17, discover);
  }

  private static int offered(int option) {
    var lease = new Lease(2, 24, 1, true, List.of(), List.of(), "web", "shop.internal");
    ByteBuf offer = Unpooled.wrappedBuffer(DhcpServer.answer(discover(), lease, 1450));

    Map<Integer, ByteBuf> options = new HashMap<>();
    for (offer.readerIndex(OPTIONS); offer.getByte(offer.readerIndex()) != -1; ) {
      options.put((int) offer.readUnsignedByte(), offer.readSlice(offer.readUnsignedByte()));
    }
    return options.get(option).getInt(0);
  }
}
