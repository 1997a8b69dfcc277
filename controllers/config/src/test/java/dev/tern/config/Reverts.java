package dev.tern.config;

import static java.util.stream.Collectors.toSet;

import dev.tern.config.change.GuestSight;
import dev.tern.config.change.RevertPlan;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.command.Reverting;
import dev.tern.config.command.Shortfall;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.store.WayBack;
import dev.tern.model.Resource;
import java.util.Set;

/** Works reverts out for a {@link Driver}'s machine, as an input controller does. */
final class Reverts {
  /** It has one of the two. */
  record Planned(Command.Revert command, Result.Refused refusal) {}

  final Driver driver;

  /** That of a member which has applied every group. */
  final RecordedPast past = new RecordedPast();

  Reverts(Driver driver) {
    this.driver = driver;
  }

  Result apply(Command command) {
    Result result = driver.apply(command);
    if (driver.lastGroup != null) {
      past.add(driver.lastGroup);
    }
    return result;
  }

  WayBack wayTo(long group, String tenant) {
    return new WayBack(past, driver.catalog(), group, tenant, null);
  }

  Planned attempt(
      RecordedPast kept, Caller caller, long group, String tenant, boolean keep, String key) {
    try {
      var way = new WayBack(kept, driver.catalog(), group, tenant, null);
      return new Planned(plan(caller, way, tenant, keep, key), null);
    } catch (Refusal refusal) {
      return new Planned(null, new Result.Refused(refusal.problem()));
    }
  }

  static Set<ResourceName> namedIn(Result saved) {
    return Driver.accepted(saved).notRestored().stream().map(Shortfall::target).collect(toSet());
  }

  /** It throws the refusal of one that cannot be saved. */
  Command.Revert plan(Caller caller, WayBack way, String tenant, boolean keep, String key) {
    Resource old = way.then().find(ResourceName.ofTenant(tenant));
    var reverting = new Reverting(tenant, old.key(), 7, way.now().stampOf(tenant));
    var plan = new RevertPlan(way, old, driver.machine.accessOf(caller), keep);
    plan.fit(ops -> driver.machine.dryRun(caller, ops, null, reverting, _ -> GuestSight.SEEN));
    return new Command.Revert(
        reverting.naming(plan.shortfalls()),
        new Command.Submit(caller, new Change(plan.ops(), key)));
  }
}
