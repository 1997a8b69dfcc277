package dev.tern.logical;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.ExtremeTenant;
import dev.tern.config.ExtremeTenant.Request;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Cost;
import dev.tern.config.command.Group;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import dev.tern.node.Shards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Looks for changes that make this layer build more rules than admission counts them for. */
class RebuildSearchTest {
  private static final int SEEDS = Integer.getInteger("tern.search.seeds", 20);
  private static final int REQUESTS = 40;

  private static final Request REROUTE =
      new Request(
          "change router", List.of("put router t/other", "patch subnet t/s0 {router: 'other'}"));

  private final SoftAssertions findings = new SoftAssertions();
  private int large;

  @Test
  void noLargePartIsUncounted() {
    for (int seed = 0; seed < SEEDS; seed++) {
      search(seed);
    }
    findings.assertAll();
    assertThat(large).isGreaterThan(SEEDS);
  }

  private void search(int seed) {
    var tenant = new ExtremeTenant(seed, 1000);
    var driver = new Driver();
    Map<Integer, TenantState> states = new HashMap<>();
    driver.accept(ExtremeTenant.switches().ops().toArray(String[]::new));
    for (int i = 0; i <= REQUESTS; i++) {
      Request request = i == 0 ? tenant.create() : i == 1 ? REROUTE : tenant.next();
      List<Cost> costs = new ArrayList<>();
      var submit = new Command.Submit(Caller.OPERATOR, new Change(request.parsed(), null));
      Group group = driver.machine.apply(0, List.of(submit.encode()), costs::add).group();
      driver.settle();
      long built = group == null ? 0 : rulesBuilt(group, states);
      if (built > LogicalController.PROMPT_RULES) {
        large++;
        findings
            .assertThat(built)
            .as("seed %d, %s: %s", seed, request.kind(), tenant)
            .isLessThanOrEqualTo(costs.getFirst().rules() + costs.getFirst().rebuilt());
      }
    }
  }

  private static long rulesBuilt(Group group, Map<Integer, TenantState> states) {
    return group.records().stream()
        .filter(record -> record.tenant() != Resource.SYSTEM_TENANT)
        .collect(Collectors.groupingBy(ConfigRecord::tenant))
        .entrySet()
        .stream()
        .map(
            own ->
                TenantUpdate.apply(
                    states.computeIfAbsent(own.getKey(), key -> new TenantState(key, Shards.NONE)),
                    own.getValue()))
        .flatMap(parts -> Stream.<TenantPart>of(parts.difference(), parts.catchUp()))
        .filter(Objects::nonNull)
        .mapToLong(TenantPart::cost)
        .sum();
  }
}
