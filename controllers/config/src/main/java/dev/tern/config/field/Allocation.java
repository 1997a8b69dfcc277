package dev.tern.config.field;

import dev.tern.model.Cidr;
import org.jspecify.annotations.Nullable;

/**
 * Where a field gets its value if a write leaves it out.
 *
 * @param scope the reference that names whose pool it is, or null if that is the resource's own
 * @param range the field that bounds the pool, for {@link Pool#RANGE}
 */
public record Allocation(Pool pool, @Nullable Field<String> scope, @Nullable Field<Cidr> range) {
  /** Tern chooses nothing. The field has its default, or is not set. */
  public static final Allocation GIVEN = new Allocation(Pool.NONE, null, null);

  /** The kind's own code chooses a value, from so many that no other caller will want it. */
  public static final Allocation CHOSEN = new Allocation(Pool.ENDLESS, null, null);

  /** The sorts of value that are allocated. */
  public enum Pool {
    NONE("", false),
    ENDLESS("", false),
    RANGE("address", false),
    OFPORTS("ofport", true),
    OUTSIDE_ADDRESSES("outside address", true);

    /** What messages call one of its values. */
    public final String noun;

    /** Whether all tenants draw from it. */
    public final boolean shared;

    Pool(String noun, boolean shared) {
      this.noun = noun;
      this.shared = shared;
    }
  }

  /** An address in a range of the resource's own. */
  public static Allocation within(Field<Cidr> range) {
    return new Allocation(Pool.RANGE, null, range);
  }

  /** An address in a range of what the reference names. */
  public static Allocation within(Field<Cidr> range, Field<String> reference) {
    return new Allocation(Pool.RANGE, reference, range);
  }

  public static Allocation ofportOn(Field<String> switchReference) {
    return new Allocation(Pool.OFPORTS, switchReference, null);
  }

  /** The kind's {@code build} gets it from {@code Written.outsideAddress}. */
  public static Allocation outsideAddressOn(Field<String> externalNetwork) {
    return new Allocation(Pool.OUTSIDE_ADDRESSES, externalNetwork, null);
  }
}
