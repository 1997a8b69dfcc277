package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.answer.Packet6.End;
import dev.tern.agent.ovs.RestartNotes;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.Lease6;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The expected bytes follow RFC 4861 and RFC 8415. Real clients try them in {@code Ipv6Test}. */
class SolicitationsTest {
  @TempDir Path folder;

  private static final long MAC = 0x5254_0000_0102L;
  private static final long PREFIX = 0x2001_0db8_0000_0001L;
  private static final Bits OWN = new Bits(PREFIX, 0x5054_00ff_fe00_0102L);
  private static final Bits LOCAL = new Bits(0xfe80L << 48, 0x1234);
  private static final String NET = "20010db800000001";
  private static final String OWN_HEX = NET + "505400fffe000102";
  private static final String CHOSEN = NET + "0000000000000099";
  private static final String DRAWN = NET + "8badf00d12345678";
  private static final String CLIENT = "00010002abcd";
  private static final String SERVER = "0002000a00030001027472000000";
  private static final String WISH = "0003000c000000070000000000000000";
  private static final String NONE = "none";

  private Lease6 lease = new Lease6(OWN, true, true, true);

  @Test
  void aNeighbourIsNamedAndOnlyTheGatewayAsARouter() {
    assertThat(icmp(LOCAL, "8700000000000000" + CHOSEN, 0x52))
        .matches("8800....60000000" + CHOSEN + "0201000000000052");
    assertThat(icmp(OWN, "8700000000000000" + CHOSEN, Headers.GATEWAY_MAC)).matches("8800....e0.*");
    assertThat(icmp(OWN, "8700000000000000" + CHOSEN, 0)).isEqualTo(NONE);
    assertThat(icmp(LOCAL, "8700000000000000" + OWN_HEX, MAC)).isEqualTo(NONE);
  }

  @Test
  void ofAllProbesOnlyThatForADrawnAddressIsAnswered() {
    assertThat(
            List.of(
                probe(OWN_HEX, MAC),
                probe(OWN_HEX, 0),
                probe(CHOSEN, 0),
                probe(DRAWN, 0x52),
                probe("fe80" + DRAWN.substring(4), 0)))
        .containsOnly(NONE);
    assertThat(probe(DRAWN, 0)).matches("8800....a0000000" + DRAWN + ".*");
    lease = new Lease6(OWN, true, true, false);
    assertThat(probe(DRAWN, 0)).as("an appliance may use it").isEqualTo(NONE);
  }

  @Test
  void slaacIsOfferedOnlyIfItGivesThePortsAddress() {
    assertThat(icmp(LOCAL, "8500000000000000", 0))
        .matches("8600....40802328.*030440c0.*" + NET + "0{16}");
    lease = new Lease6(new Bits(PREFIX, 9), true, false, true);
    assertThat(icmp(LOCAL, "8500000000000000", 0)).matches("8600....40800000.*03044080.*");
    lease = new Lease6(OWN, false, true, true);
    assertThat(List.of(icmp(LOCAL, "8500000000000000", 0), dhcp("01", CLIENT + WISH)))
        .containsOnly(NONE);
  }

  @Test
  void dhcpGivesOneAddressAndEndsAnyOther() {
    String given = "00050018" + OWN_HEX + "0000025800002328";
    assertThat(dhcp("01", CLIENT + WISH)).startsWith("02123456" + SERVER + CLIENT).endsWith(given);
    assertThat(dhcp("01", CLIENT + "000e0000" + WISH)).startsWith("07").contains("000e0000", given);
    assertThat(dhcp("03", CLIENT + SERVER + WISH + WISH))
        .containsOnlyOnce(given)
        .endsWith("000d00020002");
    assertThat(dhcp("03", CLIENT + SERVER + "0019" + WISH.substring(4))).endsWith("000d00020006");
    assertThat(dhcp("05", CLIENT + SERVER + holding(CHOSEN)))
        .endsWith(given + "00050018" + CHOSEN + "0".repeat(16));
    assertThat(dhcp("04", CLIENT + holding(OWN_HEX))).endsWith("000d00020000");
    assertThat(dhcp("04", CLIENT + holding(CHOSEN))).endsWith("000d00020004");
    assertThat(dhcp("0b", "")).isEqualTo("07123456" + SERVER);
    assertThat(
            List.of(
                dhcp("03", CLIENT + WISH),
                dhcp("01", WISH),
                dhcp("07", CLIENT + SERVER),
                dhcp("01", CLIENT + WISH.repeat(80))))
        .containsOnly(NONE);
  }

  @Test
  void noDamagedFrameEndsItAndAFloodShutsOutOnlyItsSender() {
    ByteBuf out = Unpooled.buffer();
    var handlers = new HandlerRegistry(out);
    Solicitations.register(
        handlers, file -> new GuestNotes(new RestartNotes(folder.resolve(file))));
    byte[] solicitation = frame(LOCAL, Packet6.ICMP, "8700000000000000" + CHOSEN);
    byte[] request =
        frame(LOCAL, Packet6.UDP, "022202230000000005123456" + CLIENT + SERVER + holding(CHOSEN));
    var random = new Random(1);
    long now = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] frame = (i % 2 == 0 ? solicitation : request).clone();
      frame[random.nextInt(frame.length)] = (byte) random.nextInt(i % 3 == 0 ? 64 : 256);
      now += 10;
      handlers.handle(asking(1, frame, 0x52), now);
      out.clear();
    }
    int answered = 0;
    for (int i = 0; i < 5000; i++) {
      handlers.handle(asking(1, solicitation, 0x52), now);
      answered += out.isReadable() ? 1 : 0;
      out.clear();
    }
    assertThat(answered).isBetween(990, 1010);
    handlers.handle(asking(2, solicitation, 0x52), now);
    assertThat(ByteBufUtil.hexDump(out)).endsWith("0201000000000052");
  }

  private static String holding(String ip) {
    return "00030028" + WISH.substring(8) + "00050018" + ip + "0".repeat(16);
  }

  private String probe(String target, long found) {
    return icmp(Discovery.UNSPECIFIED, "8700000000000000" + target, found);
  }

  private String icmp(Bits from, String message, long found) {
    return answer(frame(from, Packet6.ICMP, message), found, 0);
  }

  private String dhcp(String type, String options) {
    return answer(frame(LOCAL, Packet6.UDP, "0222022300000000" + type + "123456" + options), 0, 8);
  }

  private static byte[] frame(Bits from, int protocol, String payload) {
    return Packet6.frame(
        new End(MAC, from),
        Discovery.ALL_NODES,
        255,
        protocol,
        Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(payload)));
  }

  private PacketIn asking(int port, byte[] frame, long found) {
    Match fields =
        Match.ANY
            .with(MatchField.IN_PORT, port)
            .with(Question.CODE, Question.SOLICITED.code())
            .with(Question.MAC, found)
            .with(Question.MTU, 1450);
    return new PacketIn(0, frame, fields, lease.encode());
  }

  private String answer(byte[] frame, long found, int header) {
    byte[] answer = Solicitations.answer(asking(1, frame, found), _ -> {});
    return answer == null
        ? NONE
        : ByteBufUtil.hexDump(Packet6.in(answer).payload().skipBytes(header));
  }
}
