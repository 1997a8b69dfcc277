package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.change.DryRun;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.View;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.FeatureLevel;
import dev.tern.node.sim.Seeds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What a read shows changes only with a new revision, an event and a line in the dry run, and
 * nothing else makes one.
 */
class RevisionsTest {
  /** A resource that is deleted and put again is another, and has another key. */
  private record Read(int key, Fields fields, long revision) {}

  static LongStream seeds() {
    return Seeds.of(8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void holdsForRandomChanges(long seed) {
    var changes = new DenseChanges(seed);
    var driver = new Driver();
    Map<ResourceName, Read> before = Map.of();
    for (int step = 0; step < 2_500; step++) {
      List<Operation> ops = changes.next();
      DryRun run;
      try {
        run = driver.dryRun(Caller.OPERATOR, ops);
      } catch (Refusal _) {
        driver.settle();
        continue;
      }
      Driver.accepted(driver.submit(Caller.OPERATOR, new Change(ops, null)));
      Map<ResourceName, Read> after = readAll(driver);
      Set<ResourceName> told = new HashSet<>();
      driver.lastGroup.altered().getFirst().steps(ops).forEach(each -> told.add(each.target()));
      Set<ResourceName> foretold = new HashSet<>(run.alsoDeleted());
      run.alsoChanged().forEach(view -> foretold.add(view.id()));
      ops.forEach(op -> foretold.add(op.target()));
      Set<ResourceName> names = new HashSet<>(before.keySet());
      names.addAll(after.keySet());
      for (ResourceName name : names) {
        Read was = before.get(name);
        Read is = after.get(name);
        boolean differs =
            was == null || is == null || was.key != is.key || !was.fields.equals(is.fields);
        Supplier<String> why =
            () ->
                name + " went from " + was + " to " + is + " by " + new Change(ops, null).toJson();
        assertThat(was == null || is == null || is.revision > was.revision)
            .as(why)
            .isEqualTo(differs);
        assertThat(told.contains(name)).as(why).isEqualTo(differs);
        assertThat(!differs || foretold.contains(name)).as(why).isTrue();
      }
      before = after;
    }
  }

  private static Map<ResourceName, Read> readAll(Driver driver) {
    Map<ResourceName, Read> all = new HashMap<>();
    for (Resource resource : driver.machine.capture().resources()) {
      if (!(resource instanceof Switch node && node.deleted())) {
        View view = driver.machine.get(Caller.OPERATOR, driver.machine.store().nameOf(resource));
        all.put(view.id(), new Read(resource.key(), view.fields(), view.revision()));
      }
    }
    return all;
  }

  @Test
  void aFailoverRevisesWhatItMoves() {
    Driver driver = Driver.withWayOut();
    driver.accept(
        "patch external_network public {switches: ['hv-1', 'hv-2'], down_switches: ['hv-2']}");
    long before = driver.saved("router acme/edge").revision();
    driver.accept("patch external_network public {down_switches: ['hv-1']}");
    assertThat(driver.saved("router acme/edge").revision()).isGreaterThan(before);
    assertThat(driver.lastGroup.altered().getFirst().others()).hasSize(2);
    assertThat(driver.lastGroup.records())
        .contains(new ConfigRecord.Put(driver.saved("router acme/edge")));
  }

  @Test
  void aNewPortDoesNotTakeTheSlotOfOneThatStays() {
    Driver driver = Driver.withTenants();
    String rest = " {subnet: 'web', allowed_address_pairs: [{ip: '10.0.0.200'}]}";
    driver.accept("put port acme/old" + rest);
    Resource old = driver.saved("port acme/old");
    driver.accept("put port acme/new" + rest, "put port acme/old" + rest);
    assertThat(driver.saved("port acme/old")).isEqualTo(old);
  }

  @Test
  void aPortThatLeavesBindingByNumberGetsOne() {
    Driver driver = Driver.ofRelease020().addTenants();
    driver.accept("put port acme/vm {subnet: 'web', switch: 'hv-1'}");
    driver.apply(new Command.RaiseLevel(FeatureLevel.TOP));
    long before = driver.saved("port acme/vm").revision();
    driver.accept("patch switch hv-1 {ovsdb: 'tcp:h:6640'}");
    assertThat(driver.get("port acme/vm").has("by_number")).isFalse();
    assertThat(driver.saved("port acme/vm").revision()).isGreaterThan(before);
  }
}
