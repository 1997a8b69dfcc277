package dev.tern.config.change;

import static java.util.Objects.requireNonNull;

import dev.tern.config.numbers.HeldValue;
import dev.tern.config.numbers.SegmentUse;
import dev.tern.config.schema.OutsideAddressFields;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.SubnetSchema;
import dev.tern.config.schema.Unique;
import dev.tern.config.store.Store;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Which addresses of a segment a range takes. It takes those that it has, if it is a part of one of
 * the segment's own ranges. A wider one, such as an appliance's 0.0.0.0/0, takes none.
 */
final class SegmentRanges {
  static final int TAKES_NONE = -1;

  private SegmentRanges() {}

  /** The shortest prefix with which a range takes some of this one, or {@link #TAKES_NONE}. */
  static int widest(ExternalNetwork network, Cidr part) {
    List<Cidr> own =
        !part.first().isV6()
            ? network.ranges().stream().map(ExternalNetwork.Range::cidr).toList()
            : network.range6() == null ? List.of() : List.of(network.range6().cidr());
    for (Cidr range : own) {
      if (range.prefix() < part.prefix() && range.contains(part.first())) {
        return range.prefix() + 1;
      }
    }
    return TAKES_NONE;
  }

  /** One of the uses by which a tenant other than this takes the address. */
  static @Nullable HeldValue<SegmentUse> taking(
      NavigableSet<HeldValue<SegmentUse>> uses, ExternalNetwork network, int ip, int tenant) {
    Cidr address = Cidr.of(IpAddress.v4(ip));
    int widest = uses.isEmpty() ? TAKES_NONE : widest(network, address);
    return widest == TAKES_NONE
        ? null
        : SegmentUse.of(network.segment(), address, tenant).rivalAmong(uses, widest);
  }

  /** How many addresses from this one on lie in the use that is {@link #taking} it. */
  static long rest(@Nullable HeldValue<SegmentUse> taking, int ip) {
    Cidr range = taking == null ? null : taking.value().range();
    return range == null ? 0 : range.size() - Integer.toUnsignedLong(ip - range.base());
  }

  /** Another tenant's resource whose own address lies in the range of this use. */
  static @Nullable Resource otherOwnerIn(Store store, ExternalNetwork network, SegmentUse use) {
    Cidr range = requireNonNull(use.range());
    boolean six = range.first().isV6();
    LongPredicate inRange =
        value -> range.contains(six ? range.host(value) : IpAddress.v4((int) value));
    for (Unique unique :
        six
            ? List.of(PortSchema.SEGMENT_IPS6)
            : List.of(OutsideAddressFields.ADDRESSES, SubnetSchema.SEGMENT_ROUTERS)) {
      long first = six ? range.first().low() : range.base();
      int bits = range.family().bits() - range.prefix();
      LongStream values =
          bits < Integer.SIZE && 1L << bits < store.countClaims(unique, network.key())
              ? LongStream.range(0, 1L << bits).map(offset -> first + offset)
              : store.claimed(unique, network.key()).filter(inRange).sorted();
      for (long value : values.toArray()) {
        Resource owner = store.owner(unique.claim(network.key(), value));
        if (owner != null
            && owner.kind() != Kind.EXTERNAL_NETWORK
            && owner.tenant() != use.tenant()) {
          return owner;
        }
      }
    }
    return null;
  }
}
