package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.change.DryRun;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.parse.OperationParser;
import dev.tern.confirm.log.Succession;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.FeatureLevel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletedSwitchesTest {
  private static final String ADOPT = "patch switch hv-1 {adopt_from: '00000000000000aa'}";

  private final Driver driver = Driver.withTenants();

  private List<Switch> tombstones() {
    return driver.machine.capture().resources().stream()
        .filter(each -> each instanceof Switch node && node.deleted())
        .map(Switch.class::cast)
        .toList();
  }

  @Test
  void oneIsAdoptedByItsName() {
    int key = driver.saved("switch hv-1").key();
    driver.accept("delete switch hv-1");
    String[] both = {ADOPT, ADOPT.replace("hv-1", "hv-2"), "put tenant acme"};
    assertThat(
            driver.dryRun(Caller.OPERATOR, OperationParser.change(Driver.body(both))).alsoDeleted())
        .isEmpty();
    assertThat(tombstones()).extracting(Switch::adoptFrom).containsExactly(0L);
    assertThat(driver.accept(both).switches()).contains(key);
    assertThat(tombstones()).extracting(Switch::adoptFrom).containsExactly(0xaaL);
    assertThat(driver.lastGroup.records()).contains(new ConfigRecord.Put(tombstones().getFirst()));
    assertThat(driver.refuse("patch switch hv-1 {tunnel_ip: '172.16.0.9'}")).startsWith("404");
    assertThat(driver.refuse(ADOPT.replace("hv-1", "hv-9"))).startsWith("404");
  }

  @Test
  void anAdoptionReplaysThoughTheReplayHasDroppedTheSwitch() {
    ConfigMachine replay = driver.copy().machine;
    for (String op : List.of("delete switch hv-1", "put tenant other", ADOPT)) {
      driver.accept(op);
      Driver.accepted(replay.replay(driver.lastGroup.changes()).results().getFirst());
    }
  }

  @Test
  void aDryRunShowsItsAdoption() {
    driver.accept("delete switch hv-1");
    DryRun run = driver.dryRun(Caller.OPERATOR, OperationParser.change(Driver.body(ADOPT)));
    driver.accept(ADOPT);
    assertThat(run.records()).containsExactly(new ConfigRecord.Put(tombstones().getFirst()));
  }

  @Test
  void oneThatWasEmptiedGoesWhenTheLevelOfAnOlderBackupRises() {
    Driver older = Driver.atLevel(FeatureLevel.GUESTS).addTenants();
    older.accept("delete switch hv-1");
    older.settle();
    assertThat(older.machine.startHistory(1, true)).isTrue();
    older.apply(new Command.RaiseLevel(FeatureLevel.MENDED));
    assertThat(older.machine.capture().resources())
        .noneMatch(each -> each instanceof Switch node && node.deleted());
  }

  @Test
  void noAdoptionOutlastsARestore() {
    driver.accept("put port acme/vm {subnet: 'web', switch: 'hv-2'}", "delete switch hv-1");
    driver.accept(ADOPT, ADOPT.replace("hv-1", "hv-2"));
    driver.machine.found(2);
    driver.reload();
    assertThat(tombstones()).extracting(Switch::adoptFrom).containsExactly(0L);
    assertThat(((Switch) driver.saved("switch hv-2")).adoptFrom()).isZero();
    assertThat(driver.refuse("delete switch hv-2")).startsWith("409");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void noAdoptionOutlastsTheRestoreOfAnOlderBackup(int level) {
    Driver older = Driver.atLevel(level).addTenants();
    older.accept(ADOPT, ADOPT.replace("hv-1", "hv-2"));
    older.accept("put port acme/vm {subnet: 'web', switch: 'hv-2'}", "delete switch hv-1");
    List<Resource> saved = older.machine.capture().resources();
    assertThat(saved)
        .filteredOn(it -> it instanceof Switch node && node.adoptFrom() != 0)
        .hasSize(2);

    older.restore();
    assertThat(older.machine.capture().resources())
        .filteredOn(Switch.class::isInstance)
        .isEqualTo(
            saved.stream()
                .filter(Switch.class::isInstance)
                .map(it -> ((Switch) it).unadopted())
                .toList());
  }

  @Test
  void oneThatWasEmptiedDoesNotComeBackWithARestore() {
    driver.accept("delete switch hv-1");
    driver.settle();
    driver.machine.found(2);
    assertThat(tombstones()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hv-1", "renamed"})
  void earlierChangesWaitForABridgeUnderItsNewDatapathId(String name) {
    driver.accept("put port acme/vm {subnet: 'web', switch: 'hv-1'}");
    int old = driver.saved("switch hv-1").key();
    driver.accept("delete port acme/vm");
    if (name.equals("hv-1")) {
      driver.accept("patch switch hv-1 {datapath_id: '00000000000000aa', address: 'tcp:h:9'}");
    } else {
      driver.accept("delete switch hv-1");
      driver.accept(
          "put switch renamed {address: 'tcp:h:1', datapath_id: '00000000000000aa', tunnel_ip: '172.16.0.1'}");
    }
    assertThat(driver.machine.appliedLog().successions())
        .containsExactly(
            new Succession(
                driver.saved("switch " + name).key(),
                driver.machine.position().group(),
                List.of(old),
                List.of(driver.saved("tenant acme").key())));
    assertThat(tombstones()).hasSize(1);
    driver.settle(old);
    assertThat(driver.machine.appliedLog().successions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"tunnel_ip: '172.16.9.9'", "datapath_id: '00000000000000aa'"})
  void aRepeatedWriteReachesWhatTheFirstDidUntilAllSwitchesHaveConfirmedThat(String field) {
    driver.accept("put port acme/vm {subnet: 'web', switch: 'hv-1'}");
    String write = "patch switch hv-1 {" + field + "}";
    Result.Accepted first = driver.accept(write);
    assertThat(first.tenants()).containsExactly(driver.saved("tenant acme").key());
    driver.settle(
        Stream.concat(first.switches().stream(), Stream.of(driver.saved("switch hv-2").key()))
            .toArray(Integer[]::new));
    driver.accept("delete port acme/vm");
    driver.reload();
    Result.Accepted again = driver.accept(write);
    assertThat(again.tenants()).isEqualTo(first.tenants());
    assertThat(again.switches()).isEqualTo(first.switches());
    driver.settle();
    Result.Accepted late = driver.accept(write);
    assertThat(late.tenants()).isEmpty();
    assertThat(late.switches()).containsExactly(driver.saved("switch hv-1").key());
  }

  @Test
  void aRepeatReachesAFormerDatapathUnderItsNewName() {
    String write = "patch switch hv-1 {datapath_id: '00000000000000aa'}";
    driver.accept(write);
    driver.accept(
        "put switch spare {address: 'tcp:h:9', datapath_id: '0000000000000001', tunnel_ip: '172.16.9.1'}");
    assertThat(driver.accept(write).switches())
        .containsExactly(driver.saved("switch hv-1").key(), driver.saved("switch spare").key());
  }

  @Test
  void whatWaitsForADatapathGoesOnWaitingWhenAnotherTakesItsName() {
    driver.accept(
        "delete switch hv-1",
        "put switch hv-1 {address: 'tcp:h:1', datapath_id: '0000000000000001', tunnel_ip: '172.16.0.1'}");
    int again = driver.saved("switch hv-1").key();
    driver.accept("patch switch hv-1 {datapath_id: '00000000000000aa', address: 'tcp:h:9'}");
    assertThat(driver.machine.appliedLog().successions())
        .extracting(Succession::heir)
        .containsExactly(again, driver.saved("switch hv-1").key());
  }
}
