package dev.tern.config;

import dev.tern.model.ConfigRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a change would do.
 *
 * @param before the resources on which it was tried
 * @param records what would change of them
 */
public record DryRun(Result.Accepted answer, Catalog before, List<ConfigRecord> records) {
  /** Makes the change in a copy of the state, or throws its {@link Refusal}. */
  static DryRun on(
      State copy, Access access, List<Operation> ops, @Nullable Precondition precondition) {
    Store before = copy.store.copy();
    if (precondition != null) {
      precondition.check(copy, access, ops.getFirst());
    }
    Transaction transaction = copy.begin(access);
    transaction.run(ops);
    NetEffect effect = new NetEffect();
    transaction.report(effect);
    return new DryRun(transaction.answer(), new Catalog(copy.position, before), effect.records());
  }
}
