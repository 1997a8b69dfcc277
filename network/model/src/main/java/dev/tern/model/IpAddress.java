package dev.tern.model;

import io.netty.buffer.ByteBuf;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An address of either family, as an unsigned number. Every spelling of an address gives one value.
 * What can only be IPv4, such as a tunnel's end, may be held as an {@code int}.
 */
public record IpAddress(Family family, long high, long low) {
  public enum Family {
    IPV4(32),
    IPV6(128);

    private final int bits;

    Family(int bits) {
      this.bits = bits;
    }

    public int bits() {
      return bits;
    }
  }

  /** With no leading zeros, which some programs read as octal. */
  private static final String OCTETS = "(?:0|[1-9][0-9]{0,2})(?:\\.(?:0|[1-9][0-9]{0,2})){3}";

  /** The library would also take brackets and a zone, which are no part of an address. */
  private static final Pattern SPELLING =
      Pattern.compile(OCTETS + "|(?:[0-9a-fA-F]{0,4}:){2,8}(?:[0-9a-fA-F]{0,4}|" + OCTETS + ")");

  public IpAddress {
    if (family == Family.IPV4 && (high != 0 || low >>> Integer.SIZE != 0)) {
      throw new IllegalArgumentException("an IPv4 address has 32 bits");
    }
  }

  public static IpAddress v4(int ip) {
    return new IpAddress(Family.IPV4, 0, Integer.toUnsignedLong(ip));
  }

  public static IpAddress v6(long high, long low) {
    return new IpAddress(Family.IPV6, high, low);
  }

  /** The address that a host makes for itself from a /64 and its MAC, by modified EUI-64. */
  public static IpAddress ofMac(Cidr prefix, long mac) {
    long spread = mac >>> 24 << 40 | 0xff_fe00_0000L | (mac & 0xff_ffff);
    return v6(prefix.first().high, spread ^ 1L << 57);
  }

  /** The address, or null if the text is none. */
  public static @Nullable IpAddress parse(String text) {
    if (!SPELLING.matcher(text).matches()) {
      return null;
    }
    ByteBuffer in;
    try {
      in = ByteBuffer.wrap(InetAddress.ofLiteral(text).getAddress());
    } catch (IllegalArgumentException _) {
      return null;
    }
    if (in.remaining() > Integer.BYTES) {
      return new IpAddress(Family.IPV6, in.getLong(), in.getLong());
    }
    // The library turns an IPv6 address that maps an IPv4 one into the latter.
    IpAddress ip = v4(in.getInt());
    return text.contains(":")
        ? new IpAddress(Family.IPV6, 0, 0xffffL << Integer.SIZE | ip.low)
        : ip;
  }

  public boolean isV6() {
    return family == Family.IPV6;
  }

  /** Its bytes, which do not tell its family. */
  public ByteBuf writeTo(ByteBuf out) {
    return isV6() ? out.writeLong(high).writeLong(low) : out.writeInt(toInt());
  }

  public static IpAddress read(Family family, ByteBuf in) {
    return family == Family.IPV6 ? v6(in.readLong(), in.readLong()) : v4(in.readInt());
  }

  /** Throws unless it is IPv4. */
  public int toInt() {
    if (family != Family.IPV4) {
      throw new IllegalStateException(this + " is not IPv4");
    }
    return (int) low;
  }

  /** The same with all bits after the first so many cleared. */
  public IpAddress truncated(int prefix) {
    int rest = family.bits - Objects.checkIndex(prefix, family.bits + 1);
    return new IpAddress(family, clear(high, rest - Long.SIZE), clear(low, rest));
  }

  private static long clear(long word, int lowest) {
    return lowest >= Long.SIZE ? 0 : word & -1L << Math.max(0, lowest);
  }

  /** IPv6 is spelled as RFC 5952 asks. */
  @Override
  public String toString() {
    return family == Family.IPV4
        ? Addresses.ip((int) low)
        : NetUtil.bytesToIpAddress(
            ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
  }
}
