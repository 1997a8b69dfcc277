package dev.tern.config.schema;

import dev.tern.config.table.TaggedIndex;

/** One {@link Unique} value in its scope. */
public record Claim(Unique unique, int tenant, int scope, long value) {
  /**
   * Scopes and values both count up from small numbers, which a record's own hash would pile up.
   * Tenants choose MACs, so the hash is not known in advance.
   */
  @Override
  public int hashCode() {
    return (int)
        TaggedIndex.HASHER.hashLongLongToLong(value, (long) scope << Integer.SIZE | unique.index);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Claim that
        && unique == that.unique
        && scope == that.scope
        && value == that.value;
  }

  /** The value as the API spells it. */
  @Override
  public String toString() {
    return unique.spelling.apply(value);
  }
}
