package dev.tern.input.trail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.Driver;
import dev.tern.config.change.RevertPlan;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.WayBack;
import dev.tern.launcher.Waiting;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Json;
import dev.tern.node.Tuning;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tenant acme writes much. Tenant bolt's past must not suffer by that, or by a disk that fails. */
class SharedPastTest {
  private static final int PORTS = 5000;

  @TempDir Path dir;
  private final Driver driver = Driver.withTenants();
  private PastTrail trail;
  private Path folder;
  private long spareBytes = 1L << 40;

  private void open(Map<String, Long> tuning) {
    folder = dir.resolve("past");
    trail =
        new PastTrail(
            folder,
            new Tuning(tuning),
            () -> 0,
            () -> 0,
            () -> spareBytes,
            driver.machine::catalog);
    trail.standsAt(driver.machine.position(), 0);
  }

  @AfterEach
  void close() {
    trail.close();
  }

  private long change(String... ops) {
    driver.accept(ops);
    trail.add(driver.lastGroup, 0);
    return driver.lastGroup.position().group();
  }

  /** The description of a tenant's network tells the group that wrote it. */
  private long mark(String tenant) {
    long group = driver.machine.position().group() + 1;
    return change("patch network " + tenant + "/net {description: '" + group + "'}");
  }

  private long markAt(String tenant, long group) throws IOException {
    Catalog then = new WayBack(search(), driver.catalog(), group, tenant, null).then();
    Resource network = then.find(new ResourceName(Kind.NETWORK, tenant, "net"));
    return Json.MAPPER
        .readTree(then.view(Access.OPERATOR, network).toJson())
        .get("description")
        .asLong();
  }

  private void addPorts() {
    driver.accept("patch subnet acme/web {cidr: '10.0.0.0/16'}");
    driver.accept(
        IntStream.range(0, PORTS)
            .mapToObj(n -> "put port acme/p" + n + " {subnet: 'web'}")
            .toArray(String[]::new));
  }

  private long move(int turn) {
    return change("patch subnet acme/web {cidr: '10." + (turn + 1) + ".0.0/16'}");
  }

  private long bytes() {
    return Stream.of(folder.toFile().listFiles()).mapToLong(File::length).sum();
  }

  private void flush() throws IOException {
    var _ = search();
  }

  private PastSearch search() throws IOException {
    return trail.search(new PastSearch.Pace(() -> {}, _ -> {}));
  }

  /** The trail is not started, so what is apart is never written. */
  @Test
  void aTenantThatOutrunsTheDiskLosesOnlyItsOwnOldestStates() throws IOException {
    addPorts();
    open(Map.of());
    long first = mark("acme");
    long quiet = mark("bolt");
    mark("bolt");
    for (int turn = 0; turn < 130; turn++) {
      move(turn);
      flush();
    }
    long late = mark("acme");
    move(130);
    mark("acme");

    assertThat(markAt("bolt", quiet)).isEqualTo(quiet);
    assertThat(markAt("acme", late)).isEqualTo(late);
    assertThatThrownBy(() -> markAt("acme", first)).hasMessageContaining("this tenant has changed");
  }

  @Test
  void anotherTenantThenGetsNoGuestBackThatMayHavePassedToIt() throws IOException {
    var token = Caller.Token.of("secret");
    driver.apply(new Command.IssueToken("bolt", token));
    addPorts();
    String guest = "/vm {subnet: 'web', switch: 'hv-1', iface_id: 'guest'}";
    open(Map.of());
    long made = change("put port bolt" + guest);
    Driver.accepted(driver.send(token, null, "delete port bolt/vm"));
    trail.add(driver.lastGroup, 0);
    for (int turn = 0; turn < 130; turn++) {
      move(turn);
      if (turn == 15) {
        change("put port acme" + guest);
        change("delete port acme/vm");
      }
      flush();
    }

    var way = new WayBack(search(), driver.catalog(), made, "bolt", null);
    Resource bolt = way.then().find(ResourceName.ofTenant("bolt"));
    var plan = new RevertPlan(way, bolt, driver.machine.accessOf(token), true);
    assertThat(plan.shortfalls().toString()).contains("only an operator can bind it again");
  }

  @Test
  void soDoesOneThatOutgrowsTheRoom() throws IOException {
    long room = 256 << 10;
    open(Map.of("past_bytes", room));
    trail.start();
    long first = mark("acme");
    long quiet = mark("bolt");
    mark("bolt");
    long late = 0;
    for (int turn = 0; turn < 300; turn++) {
      late = turn == 290 ? mark("acme") : late;
      change(
          IntStream.range(0, 100)
              .mapToObj(
                  n ->
                      "put port acme/p%d {subnet: 'web', description: '%s'}"
                          .formatted(n, UUID.randomUUID()))
              .toArray(String[]::new));
      flush();
    }
    mark("acme");
    trail.close();

    assertThat(bytes()).isLessThanOrEqualTo(room);
    assertThat(markAt("bolt", quiet)).isEqualTo(quiet);
    assertThat(markAt("acme", late)).isEqualTo(late);
    assertThatThrownBy(() -> markAt("acme", first)).hasMessageContaining("this tenant has changed");
  }

  @Test
  void andOneThatKeepsRelabellingItself() throws IOException {
    var token = Caller.Token.of("secret");
    driver.apply(new Command.IssueToken("acme", token));
    open(Map.of("past_bytes", 256L << 10));
    long first = mark("acme");
    long quiet = mark("bolt");
    mark("bolt");
    for (int turn = 0; turn < 1000; turn++) {
      String labels =
          IntStream.range(0, 24)
              .mapToObj(n -> "k%d: '%s'".formatted(n, UUID.randomUUID()))
              .collect(Collectors.joining(", "));
      Driver.accepted(driver.send(token, null, "patch tenant acme {labels: {" + labels + "}}"));
      trail.add(driver.lastGroup, 0);
    }

    long lasting = driver.machine.position().group();
    Driver.accepted(driver.send(token, null, "patch tenant acme {description: 'later'}"));
    trail.add(driver.lastGroup, 5000);

    assertThat(markAt("bolt", quiet)).isEqualTo(quiet);
    assertThat(markAt("acme", first)).isEqualTo(first);
    assertThat(markAt("acme", quiet + 500)).isEqualTo(first);
    assertThat(acmeAt(quiet + 500)).contains("were not kept").doesNotContain("k0");
    assertThat(acmeAt(lasting)).contains("k0").doesNotContain("were not kept");

    var way = new WayBack(search(), driver.catalog(), quiet + 500, "acme", null);
    var plan =
        new RevertPlan(way, way.then().find(ResourceName.ofTenant("acme")), Access.OPERATOR, false);
    Driver.accepted(driver.submit(Caller.OPERATOR, new Change(plan.ops(), null)));
    assertThat(plan.shortfalls().toString()).contains("were not kept");
    assertThat(driver.field("tenant acme", "description")).isEqualTo("later");
  }

  private String acmeAt(long group) throws IOException {
    Catalog all = new WayBack(search(), driver.catalog(), group, "", null).then();
    return all.view(Access.OPERATOR, all.find(ResourceName.ofTenant("acme"))).toJson();
  }

  @Test
  void oneLargeChangeOutlastsOlderStatesThoughTheRoomIsFull() throws IOException {
    open(Map.of("past_bytes", 256L << 10));
    trail.start();
    IntFunction<String> wordy =
        n -> "put port acme/p%d {subnet: 'web', description: '%s'}".formatted(n, noise(6));
    change(IntStream.range(0, 250).mapToObj(wordy).toArray(String[]::new));
    Runnable others = () -> change("patch tenant bolt {description: '%s'}".formatted(noise(6)));
    long oldest = mark("bolt");
    for (int turn = 0; turn < 2000; turn++) {
      others.run();
      flush();
    }
    long before = mark("acme");
    change(IntStream.range(0, 250).mapToObj(wordy).toArray(String[]::new));
    trail.sync();
    for (int turn = 0; turn < 300; turn++) {
      others.run();
      flush();
    }

    assertThat(markAt("acme", before)).isEqualTo(before);
    assertThat(ApartFile.in(folder).getLast().path().toFile().length()).isGreaterThan(32 << 10);
    assertThatThrownBy(() -> markAt("bolt", oldest)).hasMessageContaining("is before");
  }

  private static String noise(int uuids) {
    return Stream.generate(UUID::randomUUID)
        .limit(uuids)
        .map(UUID::toString)
        .collect(Collectors.joining());
  }

  @Test
  void whatIsApartOutlastsARestart() throws IOException {
    addPorts();
    open(Map.of());
    trail.start();
    long first = mark("acme");
    IntStream.range(0, 20).forEach(this::move);
    mark("acme");
    trail.sync();
    trail.close();
    assertThat(ApartFile.in(folder)).isNotEmpty();

    open(Map.of());
    assertThat(markAt("acme", first)).isEqualTo(first);
  }

  @Test
  void aLeapIsSyncedAtOnce() {
    open(Map.of());
    trail.start();
    Catalog before = driver.catalog();
    driver.accept("put network bolt/more");
    try (var recording = new RecordingStream()) {
      var synced = new CountDownLatch(1);
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.onEvent(
          "jdk.FileForce",
          event -> {
            if (String.valueOf(event.getString("path")).startsWith(folder + "/")) {
              synced.countDown();
            }
          });
      recording.startAsync();
      trail.leap(before, driver.catalog(), 0, 0);
      assertThat(Waiting.until(Duration.ofSeconds(30), () -> synced.getCount() == 0)).isTrue();
    }
  }

  private interface Meanwhile {
    void run() throws IOException;
  }

  private void whileWritesFail(Meanwhile meanwhile) throws IOException {
    flush();
    Path aside = Files.move(folder, dir.resolve("aside"));
    Files.createFile(folder);
    meanwhile.run();
    flush();
    Files.delete(folder);
    Files.move(aside, folder);
  }

  @Test
  void aWriteThatFailsLosesNothing() throws IOException {
    open(Map.of());
    long first = mark("bolt");
    whileWritesFail(() -> mark("bolt"));
    mark("bolt");

    assertThat(markAt("bolt", first)).isEqualTo(first);
    assertThat(markAt("bolt", first + 1)).isEqualTo(first + 1);
  }

  @Test
  void aLongFailureLosesOnlyTheStatesThatFoundNoRoom() throws IOException {
    addPorts();
    open(Map.of());
    long first = mark("bolt");
    whileWritesFail(
        () -> {
          IntStream.range(0, 110).forEach(this::move);
          mark("bolt");
        });
    long skipped = driver.machine.position().group();
    flush();
    long next = mark("bolt");
    mark("bolt");

    assertThat(markAt("bolt", first)).isEqualTo(first);
    assertThat(markAt("bolt", next)).isEqualTo(next);
    assertThatThrownBy(() -> markAt("bolt", skipped)).hasMessageContaining("was away");
  }

  @Test
  void itTakesNoRoomThatTheLogsReserveLacks() throws IOException {
    addPorts();
    open(Map.of());
    trail.start();
    spareBytes = -(1 << 20);
    for (int turn = 0; turn < 20; turn++) {
      move(turn);
      flush();
    }
    trail.close();
    assertThat(bytes()).isLessThan(64 << 10);
  }
}
