package dev.tern.agent.answer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.ovs.RestartNotes;
import dev.tern.agent.services.Mutations;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.Lease;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DhcpServerTest {
  private static final int OPTIONS = Headers.IP + Headers.IP_BYTES + 8 + 240;

  /** It broadcasts only at its first retry after the rebinding time. */
  private static final int LONGEST_RETRY_OF_DHCLIENT = 22;

  /** Its default client id. */
  private static final String NETWORKD = "3d13ff0102030400020000ab110102030405060708";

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
  void networkdOutlastsAStallOfMinutesOnceItHasRenewed() {
    assertThat(offered(REBINDING, renewal(Headers.GATEWAY_MAC, NETWORKD), true)).isEqualTo(525);
    assertThat(offered(REBINDING, renewal(Headers.GATEWAY_MAC, ""), true))
        .as("another client")
        .isEqualTo(offered(REBINDING));
  }

  /** Nobody answers for the gateway there, so it can only rebind. */
  @Test
  @KnownBug("networkd-stops-renewing")
  void networkdOutlastsAStallOfAMinuteInASubnetWithNoRouter() {
    byte[] request = renewal(Headers.BROADCAST, NETWORKD);
    int apart = offered(REBINDING, request, false) - offered(RENEWAL, request, false);
    KnownBugs.demand(() -> assertThat(apart).isGreaterThan(60));
  }

  private static byte[] renewal(long toMac, String id) {
    ByteBuf frame = Unpooled.wrappedBuffer(request(2, "350103" + id + "ff"));
    return Headers.writeMac(frame.setInt(Headers.IP_DESTINATION, 1).clear(), toMac).array();
  }

  @Test
  void theNamesAreGivenOnlyWhileTheAnswerFitsTheMtu() {
    String domain = "d".repeat(189);
    var routes = Collections.nCopies(10, new Lease.Route(1, 32, 1));
    var lease = new Lease(2, 24, 1, true, List.of(), routes, "web", domain);
    assertThat(new String(answer(discover(), Lease.decode(lease.encode()), 1450), ISO_8859_1))
        .contains("web", domain);
    assertThat(new String(answer(discover(), lease, 576), ISO_8859_1))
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
        byte[] reply = answer(Mutations.of(discover(), random), lease, 1450);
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
    assertThat(answer(request(0, "35010139020240ff"), lease, 1450))
        .hasSizeLessThanOrEqualTo(Headers.IP + 576);
  }

  /** Each request meets a new agent. Types 5 and 6 are ACK and NAK. */
  @Test
  void aGuestWhoseGatewayHasMovedMustTakeItsLeaseAfresh(@TempDir Path folder) throws IOException {
    Path notes = folder.resolve("gateways");
    assertThat(
            List.of(
                typeOfAnswer(notes, 1, 2),
                typeOfAnswer(notes, 9, 2),
                typeOfAnswer(notes, 9, 2),
                typeOfAnswer(notes, 9, 0),
                typeOfAnswer(notes, 9, 2)))
        .containsExactly("05", "06", "06", "05", "05");
  }

  @Test
  void oneThatStillGivesItsFormerAddressGetsWhatItWasOffered() {
    var lease = new Lease(2, 24, 1, false, List.of(), List.of(), "", "");
    String takesOffer = "350103" + "320400000002" + "360400000001" + "ff";
    assertThat(DhcpServer.answer(request(7, takesOffer), lease, 1450, true, () -> {}))
        .isEqualTo(answer(request(0, takesOffer), lease, 1450));
  }

  @Test
  @KnownBug("later-router-strands-dhclient")
  void soMustOneThatGetsARouter(@TempDir Path folder) throws IOException {
    Path notes = folder.resolve("gateways");
    assertThat(typeOfAnswer(notes, 1, 2)).isEqualTo("05");
    String type = typeOfAnswer(notes, new Lease(2, 24, 1, true, List.of(), List.of(), "", ""), 2);
    KnownBugs.demand(() -> assertThat(type).isEqualTo("06"));
  }

  private static String typeOfAnswer(Path notes, int gateway, int has) throws IOException {
    return typeOfAnswer(notes, new Lease(2, 24, gateway, false, List.of(), List.of(), "", ""), has);
  }

  private static String typeOfAnswer(Path notes, Lease lease, int has) throws IOException {
    ByteBuf out = Unpooled.buffer();
    var handlers = new HandlerRegistry(out);
    DhcpServer.register(handlers, new GuestNotes(new RestartNotes(notes)));
    Match fields = Match.ANY.with(Question.CODE, Question.DHCP.code()).with(Question.MTU, 1450);
    handlers.handle(
        new PacketIn(0, request(has, "350103320400000002ff"), fields, lease.encode()), 0);
    handlers.tick(0);
    return ByteBufUtil.hexDump(out).replaceFirst(".*638253633501(..).*", "$1");
  }

  private static byte @Nullable [] answer(byte[] request, Lease lease, int mtu) {
    return DhcpServer.answer(request, lease, mtu, false, () -> {});
  }

  private static byte[] request(int has, String options) {
    ByteBuf request = Unpooled.buffer().writeZero(8).writeInt(0x0101_0600).writeZero(8);
    request.writeInt(has).writeZero(220).writeInt(0x6382_5363);
    return Headers.ip(1, 0, -1, has, 17, request.writeBytes(HexFormat.of().parseHex(options)));
  }

  private static byte[] discover() {
    return request(0, "350101ff");
  }

  private static int offered(int option) {
    return offered(option, discover(), true);
  }

  private static int offered(int option, byte[] request, boolean routed) {
    var lease = new Lease(2, 24, 1, routed, List.of(), List.of(), "web", "shop.internal");
    ByteBuf offer = Unpooled.wrappedBuffer(answer(request, lease, 1450));

    Map<Integer, ByteBuf> options = new HashMap<>();
    for (offer.readerIndex(OPTIONS); offer.getByte(offer.readerIndex()) != -1; ) {
      options.put((int) offer.readUnsignedByte(), offer.readSlice(offer.readUnsignedByte()));
    }
    return options.get(option).getInt(0);
  }
}
