package dev.tern.config.numbers;

import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import io.netty.buffer.ByteBuf;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * Something that a tenant has on a physical segment: a range of addresses, a MAC, or its presence.
 * Ranges are in the order of their prefix lengths, so those that meet another are quickly found.
 *
 * @param segment a {@link dev.tern.model.PhysicalSegment#id}
 * @param low of a presence, the key of the external network if that was open to all, and else 0
 */
public record SegmentUse(long segment, int sort, int prefix, long high, long low, int tenant)
    implements Comparable<SegmentUse> {
  private static final int PRESENCE = 0;
  private static final int MAC = 1;
  private static final int IPV4 = 2;
  private static final int IPV6 = 3;

  public static SegmentUse presence(long segment, int openNetwork, int tenant) {
    return new SegmentUse(segment, PRESENCE, 0, 0, openNetwork, tenant);
  }

  public static SegmentUse mac(long segment, long mac, int tenant) {
    return new SegmentUse(segment, MAC, 0, 0, mac, tenant);
  }

  public static SegmentUse of(long segment, Cidr range, int tenant) {
    IpAddress first = range.first();
    return new SegmentUse(
        segment, first.isV6() ? IPV6 : IPV4, range.prefix(), first.high(), first.low(), tenant);
  }

  public boolean isPresence() {
    return sort == PRESENCE;
  }

  /** Null for a MAC or a presence. */
  public @Nullable Cidr range() {
    return switch (sort) {
      case IPV4 -> new Cidr((int) low, prefix);
      case IPV6 -> new Cidr(IpAddress.v6(high, low), prefix);
      default -> null;
    };
  }

  /** The address, range or MAC, as the API spells it. */
  public String spelled() {
    Cidr range = range();
    return range == null ? Addresses.mac(low) : (range.single() ? range.first() : range).toString();
  }

  /**
   * One of another tenant that has some of this MAC or range.
   *
   * @param widest ranges with a shorter prefix do not count
   */
  public @Nullable HeldValue<SegmentUse> rivalAmong(
      NavigableSet<HeldValue<SegmentUse>> all, int widest) {
    Cidr range = range();
    var next = all.ceiling(HeldValue.before(new SegmentUse(segment, sort, widest, 0, 0, 0)));
    while (next != null && next.value().segment == segment && next.value().sort == sort) {
      int length = next.value().prefix;
      IpAddress start = range == null ? null : range.first().truncated(Math.min(length, prefix));
      var from =
          start == null
              ? mac(segment, low, 0)
              : new SegmentUse(segment, sort, length, start.high(), start.low(), 0);
      for (var each = all.ceiling(HeldValue.before(from));
          each != null && each.value().prefix == length && meets(each.value());
          each = all.higher(HeldValue.after(each.value()))) {
        if (each.value().tenant != tenant) {
          return each;
        }
      }
      next = all.ceiling(HeldValue.before(new SegmentUse(segment, sort, length + 1, 0, 0, 0)));
    }
    return null;
  }

  private boolean meets(SegmentUse other) {
    Cidr mine = range();
    Cidr its = other.range();
    return other.segment == segment
        && other.sort == sort
        && ((mine == null || its == null) ? low == other.low : mine.overlaps(its));
  }

  /** The IPv4 ranges of one segment. */
  static NavigableSet<HeldValue<SegmentUse>> ipv4Among(
      NavigableSet<HeldValue<SegmentUse>> all, long segment) {
    return all.subSet(
        HeldValue.before(new SegmentUse(segment, IPV4, 0, 0, 0, 0)),
        true,
        HeldValue.before(new SegmentUse(segment, IPV6, 0, 0, 0, 0)),
        false);
  }

  @Override
  public int compareTo(SegmentUse other) {
    int order = Long.compare(segment, other.segment);
    order = order != 0 ? order : Integer.compare(sort, other.sort);
    order = order != 0 ? order : Integer.compare(prefix, other.prefix);
    order = order != 0 ? order : Long.compareUnsigned(high, other.high);
    order = order != 0 ? order : Long.compareUnsigned(low, other.low);
    return order != 0 ? order : Integer.compare(tenant, other.tenant);
  }

  ByteBuf writeTo(ByteBuf out) {
    out.writeLong(segment).writeByte(sort).writeByte(prefix);
    return out.writeLong(high).writeLong(low).writeInt(tenant);
  }

  static SegmentUse read(ByteBuf in) {
    return new SegmentUse(
        in.readLong(),
        in.readByte(),
        in.readUnsignedByte(),
        in.readLong(),
        in.readLong(),
        in.readInt());
  }
}
