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
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void anAnswerIsNoLongerThanTheClientSaysThatItTakes() {
    var routes = Collections.nCopies(20, new Lease.Route(1, 32, 1));
    var lease = new Lease(2, 24, 1, true, List.of(), routes, "h".repeat(63), "d".repeat(52));
    assertThat(DhcpServer.answer(request(-1, 0, "35010139020240ff"), lease, 1450))
        .hasSizeLessThanOrEqualTo(Headers.IP + 576);
  }

  /** Types 5 and 6 are ACK and NAK. */
  @ParameterizedTest
  @CsvSource({"1, 5", "-1, 5", "9, 6"})
  void aRenewalAtAFormerGatewayIsRefused(int server, int type) {
    var lease = new Lease(2, 24, 1, true, List.of(), List.of(), "", "");
    byte[] answer = DhcpServer.answer(request(server, 2, "350103ff"), lease, 1450);
    assertThat(Unpooled.wrappedBuffer(answer).getByte(OPTIONS + 2)).isEqualTo((byte) type);
  }

  private static byte[] request(int to, int has, String options) {
    ByteBuf request = Unpooled.buffer().writeZero(8).writeInt(0x0101_0600).writeZero(8);
    request.writeInt(has).writeZero(220).writeInt(0x6382_5363);
    return Headers.ip(1, 0, to, has, 17, request.writeBytes(HexFormat.of().parseHex(options)));
  }

  private static byte[] discover() {
    return request(-1, 0, "350101ff");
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
