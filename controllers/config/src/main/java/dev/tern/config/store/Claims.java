package dev.tern.config.store;

import dev.tern.config.table.SharedTable;
import dev.tern.model.Resource;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Who has each value, in a table for each scope: for one {@code Unique}, or for references. An
 * owner is a {@link Store#id}.
 */
final class Claims {
  private SharedTable<SharedTable<Void>> byScope = SharedTable.ofObjects();

  /** The owner, or {@link Resource#NO_KEY}. */
  long owner(long scope, long value) {
    return in(scope).number(value);
  }

  /** For a {@code LookAhead}. */
  long touch(long scope, long value) {
    return in(scope).touch(value);
  }

  int count(long scope) {
    return in(scope).size();
  }

  /** Passes on the scope's owners, in no order. */
  void forEachOwner(long scope, LongConsumer action) {
    in(scope).forEachNumber((_, owner) -> action.accept(owner));
  }

  /** The scope's values, in no order. */
  LongStream values(long scope) {
    LongStream.Builder values = LongStream.builder();
    in(scope).forEachNumber((value, _) -> values.add(value));
    return values.build();
  }

  /** Gives the value to the owner. {@link Resource#NO_KEY} frees it. */
  @SuppressWarnings("ReferenceEquality")
  void set(long edition, long scope, long value, long owner) {
    SharedTable<Void> before = in(scope);
    SharedTable<Void> after = before.withNumber(edition, value, owner);
    if (after != before || after.size() == 0) {
      byScope = byScope.with(edition, scope, after.size() == 0 ? null : after);
    }
  }

  /** Both must be written under new editions from now on. */
  Claims copy() {
    var copy = new Claims();
    copy.byScope = byScope;
    return copy;
  }

  private SharedTable<Void> in(long scope) {
    SharedTable<Void> table = byScope.get(scope);
    return table == null ? SharedTable.ofNumbers() : table;
  }
}
