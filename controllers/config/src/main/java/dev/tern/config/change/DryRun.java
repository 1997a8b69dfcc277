package dev.tern.config.change;

import dev.tern.config.command.Altered;
import dev.tern.config.command.Precondition;
import dev.tern.config.command.Result;
import dev.tern.config.command.Reverting;
import dev.tern.config.command.Spared;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.View;
import dev.tern.config.schema.Views;
import dev.tern.config.state.State;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Store;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a change would do.
 *
 * @param before the resources on which it was tried
 * @param records what would change of them
 * @param alsoChanged the resources that it would change without naming them, as they would be. Each
 *     view is made as it is read
 * @param alsoDeleted those that it would delete without naming them
 */
public record DryRun(
    Result.Accepted answer,
    Catalog before,
    List<ConfigRecord> records,
    Iterable<View> alsoChanged,
    List<ResourceName> alsoDeleted,
    List<GuestCutoff> cutsOff,
    List<GuestCutoff> cutsOffUnlessDisabled,
    Revoking revoking) {
  /**
   * Makes the change in a copy of the state, or throws its {@code Refusal}.
   *
   * @param heard what this member has heard of a switch
   */
  public static DryRun on(
      State copy,
      Access access,
      List<Operation> ops,
      @Nullable Precondition precondition,
      @Nullable Reverting reverting,
      Function<Switch, GuestSight> heard) {
    Store before = copy.store.copy();
    if (precondition != null) {
      precondition.check(copy.store, copy.position.cluster(), access, ops.getFirst());
    }
    Transaction transaction = Transaction.begin(copy, access, ops, 0);
    if (reverting != null) {
      transaction.reverts(reverting);
    }
    IntFunction<GuestSight> sights =
        key -> {
          GuestSight sight =
              before.find(Kind.SWITCH, key) instanceof Switch node
                  ? heard.apply(node)
                  : GuestSight.SEEN;
          // Only a switch that holds this cluster's rules has a port that is up.
          return sight == GuestSight.UNHEARD && copy.upPorts.anyOn(key) ? GuestSight.SEEN : sight;
        };
    transaction.run(ops);
    NetEffect effect = new NetEffect(ops.size());
    transaction.adoptDeleted(effect);
    transaction.report(effect);
    List<Resource> changed = new ArrayList<>();
    List<ResourceName> deleted = new ArrayList<>();
    ChangeOutcome outcome = transaction.outcome();
    Altered altered = outcome.altered(ops);
    for (Altered.Step step : altered.others()) {
      Resource now = copy.store.find(step.target());
      if (now == null) {
        deleted.add(step.target());
      } else if (access.seesFieldsOf(now.kind())) {
        changed.add(now);
      }
    }
    var catalog = new Catalog(copy.position, before);
    return new DryRun(
        outcome.answer().after(altered, ops.size(), outcome.cutsOff(), copy.levels),
        catalog,
        effect.records(),
        () -> changed.stream().map(each -> new Views(copy.store).of(each, access)).iterator(),
        deleted,
        transaction.cutoffs(new Spared(false, false), sights),
        transaction.cutoffs(new Spared(true, false), sights),
        outcome.revoking());
  }
}
