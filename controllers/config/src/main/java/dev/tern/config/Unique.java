package dev.tern.config;

import dev.tern.model.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One sort of value that only one resource in a scope may have, such as an address in a subnet. */
final class Unique {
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
  final int index = declare(this);

  /** Where a clash is reported. */
  final Field<?> field;

  /** Gives the value as the API spells it. */
  final LongFunction<String> spelling;

  /** The kind whose keys are the scopes, if a claim also counts as a reference to its scope. */
  final @Nullable Kind refersTo;

  Unique(Field<?> field, LongFunction<String> spelling) {
    this.field = field;
    this.spelling = spelling;
    this.refersTo = null;
  }

  /**
   * For a value that every resource with the reference claims, in the scope of what it refers to.
   * The reference then needs no index of its own.
   */
  Unique(Field<?> field, LongFunction<String> spelling, Field<String> scope) {
    this.field = field;
    this.spelling = spelling;
    this.refersTo = scope.target;
    scope.foundByClaim = true;
  }

  private static synchronized int declare(Unique unique) {
    DECLARED.add(unique);
    return DECLARED.size() - 1;
  }

  static List<Unique> all() {
    return All.LIST;
  }

  /** The scope is a resource's key, or {@link #CLUSTER}. */
  Claim claim(int scope, long value) {
    return new Claim(this, scope, value);
  }
}
