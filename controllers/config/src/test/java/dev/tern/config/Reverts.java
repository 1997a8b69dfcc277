package dev.tern.config;

import dev.tern.config.change.GuestSight;
import dev.tern.config.change.RevertPlan;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.command.Reverting;
import dev.tern.config.field.ResourceName;
import dev.tern.config.store.WayBack;
import dev.tern.model.Resource;

/** Works reverts out for a {@link Driver}'s machine, as an input controller does. */
final class Reverts {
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
