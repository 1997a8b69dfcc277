package dev.tern.model;

import java.util.HexFormat;

/** IPv4 addresses are held as {@code int} and MACs as {@code long}; this spells them. */
public final class Addresses {
  /**
   * MACs whose first three bytes are these, {@code 02:74:72}, belong to routers and never to ports.
   */
  public static final long RESERVED_MACS = 0x0274_7200_0000L;

  private static final HexFormat MAC = HexFormat.ofDelimiter(":");

  private Addresses() {}

  public static boolean isReserved(long mac) {
    return mac >>> 24 == RESERVED_MACS >>> 24;
  }

  /** Whether the rules take it for that of a shared address, or of one of its slots. */
  public static boolean isForSharing(long mac) {
    return mac >>> 32 == 0x0e74 || mac >>> 36 == 0x0e8;
  }

  /** The MAC that stands for one slot of a shared address. */
  public static long ofSlot(int ip, int slot) {
    return (0x0e80L | slot) << Integer.SIZE | Integer.toUnsignedLong(ip);
  }

  public static String ip(int ip) {
    return (ip >>> 24) + "." + (ip >>> 16 & 0xff) + "." + (ip >>> 8 & 0xff) + "." + (ip & 0xff);
  }

  public static String mac(long mac) {
    byte[] bytes = new byte[6];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (mac >>> (40 - 8 * i));
    }
    return MAC.formatHex(bytes);
  }
}
