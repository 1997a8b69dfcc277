package dev.tern.system.packets;

import dev.tern.system.Rack;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/** Ways to make a frame that no ordinary program sends, out of a TCP SYN. */
public enum Oddity {
  PROTOCOL_0(frame -> protocol(frame, 0)),
  IGMP(frame -> protocol(frame, 2)),
  GRE(frame -> protocol(frame, 47)),
  ICMP_OF_IPV6(frame -> protocol(frame, 58)),
  SCTP(frame -> protocol(frame, 132)),
  PROTOCOL_255(frame -> protocol(frame, 255)),
  NO_TCP_FLAG(frame -> tcpWord(frame, 12, 0x5000)),
  EVERY_TCP_FLAG(frame -> tcpWord(frame, 12, 0x50ff)),
  LONE_RESET(frame -> tcpWord(frame, 12, 0x5004)),
  TCP_HEADER_TOO_LONG(frame -> tcpWord(frame, 12, 0xf002)),
  WRONG_TCP_CHECKSUM(frame -> word(frame, Offsets.TCP + 14, 0x1234)),
  WRONG_IP_CHECKSUM(frame -> word(frame, Offsets.IP + 4, 0x1234)),
  CUT_IN_THE_TCP_HEADER(frame -> ipWord(Arrays.copyOf(frame, Offsets.TCP + 8), 2, 28)),
  CUT_IN_THE_IP_HEADER(frame -> Arrays.copyOf(frame, Offsets.IP + 12)),
  SHORTER_THAN_IT_SAYS(frame -> ipWord(frame, 2, 1000)),
  LONE_FIRST_FRAGMENT(frame -> ipWord(frame, 6, 0x2000)),
  LONE_LAST_FRAGMENT(frame -> ipWord(frame, 6, 0x0100)),
  VLAN_TAG(Oddity::tagged),
  IPV6(frame -> word(frame, Offsets.IP - 2, 0x86dd)),
  MPLS(frame -> word(frame, Offsets.IP - 2, 0x8847));

  private static final class Offsets {
    static final int IP = 14;
    static final int TCP = IP + 20;
  }

  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  private final UnaryOperator<byte[]> spoil;

  Oddity(UnaryOperator<byte[]> spoil) {
    this.spoil = spoil;
  }

  public byte[] of(Datagram syn) {
    return spoil.apply(syn.bytes());
  }

  /**
   * Whether it may get its sender's later packets to the same receiver dropped. On the kernel's
   * datapath, Open vSwitch judges this one as malformed, but caches that under a well-formed key.
   */
  public boolean harmsItsSender() {
    return this == SHORTER_THAN_IT_SAYS && Rack.KERNEL;
  }

  /** Whether it still claims to be untagged IPv4. */
  public boolean ipv4() {
    return this != VLAN_TAG && this != IPV6 && this != MPLS;
  }

  /** Whether it still claims to be TCP. */
  public boolean tcp() {
    return compareTo(PROTOCOL_255) > 0;
  }

  private static byte[] protocol(byte[] frame, int number) {
    return ipWord(frame, 8, frame[Offsets.IP + 8] << 8 | number);
  }

  private static byte[] ipWord(byte[] frame, int offset, int value) {
    return keepingChecksum(frame, Offsets.IP + offset, value, Offsets.IP + 10);
  }

  private static byte[] tcpWord(byte[] frame, int offset, int value) {
    return keepingChecksum(frame, Offsets.TCP + offset, value, Offsets.TCP + 16);
  }

  /** Changes 16 bits, and the checksum that covers them to match. */
  private static byte[] keepingChecksum(byte[] frame, int at, int value, int checksumAt) {
    var words = ByteBuffer.wrap(frame);
    int sum = (char) ~words.getChar(checksumAt) + (char) ~words.getChar(at) + (char) value;
    while (sum > 0xffff) {
      sum = (sum & 0xffff) + (sum >>> 16);
    }
    return word(word(frame, at, value), checksumAt, ~sum);
  }

  private static byte[] word(byte[] frame, int at, int value) {
    ByteBuffer.wrap(frame).putShort(at, (short) value);
    return frame;
  }

  private static byte[] tagged(byte[] frame) {
    byte[] longer = new byte[frame.length + 4];
    int macs = Offsets.IP - 2;
    ByteBuffer.wrap(longer)
        .put(frame, 0, macs)
        .putInt(0x8100_0007)
        .put(frame, macs, frame.length - macs);
    return longer;
  }
}
