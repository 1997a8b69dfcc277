package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.parse.OperationParser;
import dev.tern.model.Port;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SparingTest {
  private final Driver driver = Driver.withTenants();

  @BeforeEach
  void addPort() {
    driver.accept("put port acme/vm {subnet: 'web', switch: 'hv-1'}");
  }

  private void comeUp() {
    plugIn(driver.saved("port acme/vm").bindings().getFirst());
  }

  private void plugIn(Port.Binding at) {
    driver.apply(new Command.ReportUp(Map.of(at.switchKey(), IntSet.of(at.seat()))));
  }

  private Result spare(String key, String op) {
    return spare(key, false, op);
  }

  private Result spare(String key, boolean onlyEnabled, String... ops) {
    return driver.apply(
        new Command.Sparing(
            new Command.Submit(
                Caller.OPERATOR, new Change(OperationParser.change(Driver.body(ops)), key)),
            onlyEnabled));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "patch subnet acme/web {cidr: '10.7.0.0/24'}",
        "delete tenant acme {cascade: true}",
        "delete switch hv-1 {cascade: true}",
        "patch port acme/vm {enabled: false}"
      })
  void aPortThatCameUpJustBeforeIsSpared(String op) {
    assertThat(driver.dryRun(Caller.OPERATOR, OperationParser.change(Driver.body(op))).cutsOff())
        .isEmpty();
    comeUp();
    Result result = spare("key", op);
    assertThat(Driver.refused(result)).startsWith("409 port acme/vm is running, and would");
    assertThat(((Result.Refused) result).problem().more().get("cuts_off"))
        .isEqualTo(
            driver.dryRun(Caller.OPERATOR, OperationParser.change(Driver.body(op))).cutsOff());
    Driver.accepted(driver.send(Caller.OPERATOR, "key", op));
  }

  @Test
  void disablingOnePortStillSparesTheOthers() {
    driver.accept("put port acme/bad {subnet: 'web', switch: 'hv-1', migrating_to: 'hv-2'}");
    String disable = "patch port acme/bad {enabled: false}";
    comeUp();
    plugIn(driver.saved("port acme/bad").bindings().getLast());
    assertThat(Driver.refused(spare("key", false, disable))).startsWith("409 port acme/bad");
    assertThat(Driver.refused(spare("key", true, disable, "patch port acme/vm {ip: '10.0.0.99'}")))
        .startsWith("409 port acme/vm is running");
    Driver.accepted(spare("key", true, disable));
  }

  @Test
  void aRetryGetsTheFirstAnswer() {
    String op = "patch port acme/vm {ip: '10.0.0.99'}";
    Result first = Driver.accepted(spare("key", op));
    driver.accept("patch port acme/vm {ip: '10.0.0.98'}");
    comeUp();
    assertThat(spare("key", op)).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aMigratingPortThatIsPluggedInAtEitherEndRunsAtBoth(int end) {
    driver.accept("patch port acme/vm {migrating_to: 'hv-2'}");
    plugIn(driver.saved("port acme/vm").bindings().get(end));
    assertThat(Driver.refused(spare(null, "delete switch hv-1 {cascade: true}")))
        .endsWith("would be unbound");
    assertThat(Driver.refused(spare(null, "delete switch hv-2 {cascade: true}")))
        .endsWith("that it is migrating to");
    Result givenUp = spare(null, "patch port acme/vm {migrating_to: null}");
    assertThat(givenUp instanceof Result.Accepted).isEqualTo(end == 0);
  }

  @Test
  void aMigrationEndsOnlyOnceTheGuestIsPluggedInAtItsDestination() {
    comeUp();
    driver.accept("patch port acme/vm {migrating_to: 'hv-2'}");
    String end = "patch port acme/vm {switch: 'hv-2'}";
    assertThat(Driver.refused(spare(null, end))).endsWith("plugged in at the destination");
    plugIn(driver.saved("port acme/vm").bindings().getLast());
    Driver.accepted(spare(null, end));
  }

  @ParameterizedTest
  @ValueSource(bytes = {51, 53})
  void entriesFromBeforeTheDestinationCountedAreAppliedAsTheyWere(byte type) {
    driver.accept("patch port acme/vm {migrating_to: 'hv-2'}");
    assertThat(Driver.refused(replay(type, "delete port acme/vm"))).endsWith("would be deleted");
    comeUp();
    Driver.accepted(replay(type, "patch port acme/vm {switch: 'hv-2'}"));
  }

  private Result replay(byte type, String op) {
    var change = new Change(OperationParser.change(Driver.body(op)), null);
    byte[] entry = new Command.Sparing(new Command.Submit(Caller.OPERATOR, change), false).encode();
    entry[0] = type;
    return driver.machine.apply(0, List.of(entry)).results().getFirst();
  }

  @Test
  void oneThatIsPluggedInNowhereDoesNotRun() {
    driver.accept("patch port acme/vm {migrating_to: 'hv-2'}");
    String delete = "delete port acme/vm";
    assertThat(
            driver.dryRun(Caller.OPERATOR, OperationParser.change(Driver.body(delete))).cutsOff())
        .isEmpty();
    Driver.accepted(spare(null, delete));
  }
}
