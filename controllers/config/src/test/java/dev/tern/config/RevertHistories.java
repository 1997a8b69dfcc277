package dev.tern.config;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import dev.tern.config.store.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Draws changes of every kind, what operators and tenants do to guests, a member's absences, and
 * reverts across all that. A {@link RevertJudge} sees each.
 */
final class RevertHistories {
  final RevertJudge judge = new RevertJudge();

  private final Driver driver = new Driver();
  private final Reverts reverts = new Reverts(driver);
  private final RecordedPast oftenAway = new RecordedPast();
  private final SplittableRandom random;
  private final DenseChanges dense;
  private final List<Catalog> states = new ArrayList<>();
  private final Map<Integer, Caller.Token> tokens = new HashMap<>();
  private Catalog leftAt;
  private int keys;

  RevertHistories(long seed) {
    random = new SplittableRandom(seed);
    dense =
        switch ((int) (seed % 3)) {
          case 0 -> new DenseChanges(seed);
          case 1 -> DenseChanges.onProviderNetworks(seed);
          default -> DenseChanges.withFloods(seed);
        };
  }

  void play(int steps) {
    for (int step = 0; step < steps; step++) {
      String tenant = "tenant" + random.nextInt(2);
      int roll = random.nextInt(100);
      if (roll < 35 || step < 5) {
        submit(Caller.OPERATOR, dense.next());
      } else if (roll < 38) {
        comeAndGo(tenant);
      } else if (roll < 75) {
        befallGuest(tenant);
      } else {
        revert(tenant, states.get(Math.max(0, states.size() - 1 - random.nextInt(pick(8, 40)))));
      }
      driver.settle();
      states.add(driver.catalog());
      if (leftAt == null && random.nextInt(60) == 0) {
        leftAt = driver.catalog();
      } else if (leftAt != null && random.nextInt(8) == 0) {
        comeBack();
      }
    }
  }

  private Result apply(Command command) {
    Result result = reverts.apply(command);
    if (driver.lastGroup != null) {
      oftenAway.add(driver.lastGroup);
    }
    return result;
  }

  private void submit(Caller caller, List<Operation> ops) {
    apply(new Command.Submit(caller, new Change(ops, null)));
    judge.saw(driver.catalog(), !caller.equals(Caller.OPERATOR));
  }

  private void submit(Caller caller, String... ops) {
    submit(caller, OperationParser.change(Driver.body(ops)));
  }

  /** An operator, if there is no such tenant. */
  private Caller tokenOf(String name) {
    var tenant = driver.catalog().find(ResourceName.ofTenant(name));
    if (tenant == null) {
      return Caller.OPERATOR;
    }
    return tokens.computeIfAbsent(
        tenant.key(),
        key -> {
          var token = Caller.Token.of("secret" + key);
          apply(new Command.IssueToken(name, token));
          return token;
        });
  }

  private void befallGuest(String tenant) {
    String port = "port " + tenant + "/port" + pick(0, 1, 1, 3);
    String place = "switch: 'switch%d'".formatted(random.nextInt(3));
    String patch = "patch " + port + " {%s}";
    Caller operator = Caller.OPERATOR;
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> submit(tokenOf(tenant), "delete " + port);
      case 3, 4 -> submit(operator, "delete " + port);
      case 5, 6 -> submit(tokenOf(tenant), "put " + port + " {subnet: 'subnet0'}");
      case 7 -> submit(operator, patch.formatted("locked: true, enabled: false"));
      case 8 -> submit(operator, patch.formatted("limits: {egress_kbps: " + pick(8, 80) + "}"));
      case 9 -> submit(operator, patch.formatted("locked: false, limits: null"));
      case 10 -> submit(operator, patch.formatted(place));
      case 11 -> submit(operator, patch.formatted("instance_id: '" + pick("a", "b") + "'"));
      case 12 ->
          submit(
              operator,
              "put %s {subnet: 'subnet0', %s, iface_id: 'id%d'}"
                  .formatted(port, place, random.nextInt(3)));
      case 13 ->
          submit(
              operator,
              "put security_group " + tenant + "/newer",
              patch.formatted("security_groups: ['newer'], locked: true"));
      case 14 ->
          submit(
              tokenOf(tenant),
              "patch network %s/network0 {labels: {a: '%s'}}".formatted(tenant, pick("x", "y")));
      default ->
          submit(
              operator,
              pick(
                  "delete tenant " + tenant + " {cascade: true}",
                  "patch tenant " + tenant + " {share: " + pick(2, 3) + "}"));
    }
  }

  /** What was deleted is put back while the member is away, and may be deleted again. */
  private void comeAndGo(String tenant) {
    Catalog then = driver.catalog();
    String port = "port " + tenant + "/port1";
    String deletion = "delete " + pick(port, "tenant " + tenant + " {cascade: true}");
    submit(pick(tokenOf(tenant), Caller.OPERATOR), deletion);
    driver.settle();
    leftAt = leftAt == null ? driver.catalog() : leftAt;
    revert(tenant, then);
    submit(Caller.OPERATOR, "patch " + port + " {locked: true}");
    if (random.nextBoolean()) {
      submit(Caller.OPERATOR, deletion);
    }
    driver.settle();
    comeBack();
    revert(tenant, then);
  }

  private void comeBack() {
    oftenAway.leap(leftAt, driver.catalog());
    leftAt = null;
  }

  private void revert(String tenant, Catalog then) {
    var old = then.find(ResourceName.ofTenant(tenant));
    var present = driver.catalog().find(ResourceName.ofTenant(tenant));
    if (old == null) {
      return;
    }
    boolean byTenant = present != null && present.key() == old.key() && random.nextBoolean();
    Caller caller = byTenant ? tokenOf(tenant) : Caller.OPERATOR;
    boolean keep = byTenant || random.nextInt(3) == 0;
    var request = new RevertJudge.Request(then, tenant, byTenant, keep);
    long group = then.position().group();
    String key = "key" + keys++;
    Reverts.Planned planned = reverts.attempt(reverts.past, caller, group, tenant, keep, key);
    if (leftAt == null) {
      judge.compare(planned, reverts.attempt(oftenAway, caller, group, tenant, keep, key));
    }
    Result result = planned.command() == null ? planned.refusal() : apply(planned.command());
    if (result instanceof Result.Refused refused) {
      judge.refused(request, refused.problem(), planned.command() != null);
      return;
    }
    judge.saved(request, driver.catalog(), Reverts.namedIn(result));
    Reverts.Planned again = reverts.attempt(reverts.past, caller, group, tenant, keep, key);
    if (again.command() != null) {
      judge.retried(Reverts.namedIn(result), Reverts.namedIn(apply(again.command())));
    }
  }

  @SafeVarargs
  private <T> T pick(T... options) {
    return options[random.nextInt(options.length)];
  }
}
