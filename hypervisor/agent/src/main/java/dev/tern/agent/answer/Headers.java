package dev.tern.agent.answer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** Ethernet, ARP and IPv4 headers. Offsets count from the start of a frame. */
public final class Headers {
  public static final long BROADCAST = 0xffff_ffff_ffffL;

  /** That of every gateway. */
  public static final long GATEWAY_MAC = 0x0274_7200_0000L;

  /** Stands for a router's way out. */
  static final long EXIT_MAC = GATEWAY_MAC | 0x02_0000;

  static final int SOURCE_MAC = 6;
  static final int IP = 14;
  static final int IP_BYTES = 20;
  static final int IP_LENGTH = IP + 2;
  static final int IP_FRAGMENT = IP + 6;
  static final int IP_PROTOCOL = IP + 9;
  static final int IP_SOURCE = IP + 12;
  static final int IP_DESTINATION = IP + 16;
  static final int ARP_OPERATION = 20;
  static final int ARP_SENDER_MAC = 22;
  static final int ARP_SENDER_IP = 28;
  static final int ARP_TARGET_MAC = 32;
  static final int ARP_TARGET_IP = 38;

  static final int TTL = 64;

  private Headers() {}

  static long mac(ByteBuf frame, int at) {
    return (long) frame.getUnsignedShort(at) << Integer.SIZE | frame.getUnsignedInt(at + 2);
  }

  static int etherType(byte[] frame) {
    return Unpooled.wrappedBuffer(frame).getUnsignedShort(IP - Short.BYTES);
  }

  /** Whether IP or ARP follows the addresses, with no tag in between, as the offsets assume. */
  static boolean plain(byte[] frame) {
    int type = etherType(frame);
    return type == 0x0800 || type == 0x0806 || type == 0x86dd;
  }

  /** Where an IP packet's payload starts. */
  static int payload(ByteBuf frame) {
    return IP + 4 * (frame.getByte(IP) & 15);
  }

  public static byte[] arpRequest(long to, long mac, int ip, int target) {
    return arp(to, 1, mac, ip, 0, target);
  }

  static byte[] arp(long to, int operation, long mac, int ip, long targetMac, int target) {
    ByteBuf out = ethernet(to, mac, 0x0806).writeLong(0x0001_0800_0604_0000L | operation);
    writeMac(writeMac(out, mac).writeInt(ip), targetMac).writeInt(target);
    return ByteBufUtil.getBytes(out.writeZero(18));
  }

  static byte[] ip(long toMac, long fromMac, int to, int from, int protocol, ByteBuf payload) {
    ByteBuf out =
        ethernet(toMac, fromMac, 0x0800)
            .writeShort(0x4500)
            .writeShort(IP_BYTES + payload.readableBytes());
    out.writeInt(0).writeByte(TTL).writeByte(protocol).writeShort(0).writeInt(from).writeInt(to);
    return sealed(out.writeBytes(payload));
  }

  /** The frame, with the checksum that its IP header needs. */
  static byte[] sealed(ByteBuf frame) {
    seal(frame.slice(IP, payload(frame) - IP), 10);
    return ByteBufUtil.getBytes(frame);
  }

  /** Writes the Internet checksum of the bytes among them. */
  static void seal(ByteBuf bytes, int at) {
    bytes.setShort(at, 0);
    int sum = 0;
    for (int i = 0; i < bytes.writerIndex(); i++) {
      sum += bytes.getUnsignedByte(i) << (i % 2 == 0 ? Byte.SIZE : 0);
      sum = (sum & 0xffff) + (sum >>> Short.SIZE);
    }
    bytes.setShort(at, ~sum);
  }

  static ByteBuf ethernet(long to, long from, int type) {
    return writeMac(writeMac(Unpooled.buffer(), to), from).writeShort(type);
  }

  static ByteBuf writeMac(ByteBuf out, long mac) {
    return out.writeShort((int) (mac >>> Integer.SIZE)).writeInt((int) mac);
  }
}
