package dev.tern.config.schema;

import dev.tern.config.field.Field;
import dev.tern.model.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One sort of value that only one resource in a scope may have, such as an address in a subnet. */
public final class Unique {
  /** The scope of a value that is unique in the whole cluster. */
  static final int CLUSTER = 0;

  private static final List<Unique> DECLARED = new ArrayList<>();

  /** Made on first use, once every schema has declared its own. */
  private static final class All {
    static final List<Unique> LIST;

    static {
      Operation.KINDS.forEach(Schema::of);
      LIST = List.copyOf(DECLARED);
    }
  }

  /** Its place among a store's tables. It may differ in another process. */
  public final int index = declare(this);

  /** Where a clash is reported. */
  public final String field;

  /** Gives the value as the API spells it. */
  final LongFunction<String> spelling;

  /** Gives a holder's value, if the scopes and all their holders are in one tenant. */
  public @Nullable ToLongFunction<Resource> valueInTenant;

  /** Whether the scopes are switches. */
  public boolean onSwitch;

  /** Whether a claim also counts as a reference to its switch. */
  public boolean isReference;

  Unique(Field<?> field, LongFunction<String> spelling) {
    this(field.name(), spelling);
  }

  Unique(String field, LongFunction<String> spelling) {
    this.field = field;
    this.spelling = spelling;
  }

  /** Its claims name their tenant, and are kept with it. A resource may have one at most. */
  Unique inTenant(ToLongFunction<Resource> valueOfHolder) {
    valueInTenant = valueOfHolder;
    return this;
  }

  /** Its values have 16 bits, and are kept with their switch. */
  Unique onSwitch() {
    onSwitch = true;
    return this;
  }

  /** Every resource with this reference has a claim on that switch, so it needs no other index. */
  Unique onSwitchOf(Field<String> reference) {
    reference.foundByClaim = true;
    isReference = true;
    return onSwitch();
  }

  private static synchronized int declare(Unique unique) {
    DECLARED.add(unique);
    return DECLARED.size() - 1;
  }

  public static List<Unique> all() {
    return All.LIST;
  }

  /** The scope is a resource's key, or {@link #CLUSTER}. */
  public Claim claim(int scope, long value) {
    if (valueInTenant != null) {
      throw new IllegalStateException("a claim of " + field + " must name its tenant");
    }
    return new Claim(this, Resource.SYSTEM_TENANT, scope, value);
  }

  /** For one that is {@link #inTenant}. */
  public Claim claim(int tenant, int scope, long value) {
    return new Claim(this, tenant, scope, value);
  }
}
