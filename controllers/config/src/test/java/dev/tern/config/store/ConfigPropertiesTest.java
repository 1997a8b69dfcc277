package dev.tern.config.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.Driver;
import dev.tern.config.RandomChanges;
import dev.tern.config.RandomChanges.Shape;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Group;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.View;
import dev.tern.config.state.Image;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.node.Json;
import dev.tern.node.sim.Seeds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded properties. {@code -Dtern.seeds=N} runs more. */
class ConfigPropertiesTest {
  private static final int STEPS = 400;

  static LongStream seeds() {
    return Seeds.of(8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void refusalsAndDryRunsLeaveNoTrace(long seed) {
    RandomChanges changes = new RandomChanges(seed, seed % 2 == 0 ? Shape.SMALL : Shape.GUESTS);
    Driver all = new Driver();
    Driver acceptedOnly = new Driver();
    int refused = 0;
    for (int step = 0; step < STEPS; step++) {
      Change change = changes.next();
      Result tried;
      try {
        tried = all.dryRun(Caller.OPERATOR, change.ops()).answer();
      } catch (Refusal refusal) {
        tried = new Result.Refused(refusal.problem());
      }
      Result result = all.submit(Caller.OPERATOR, change);
      assertThat(result).isEqualTo(tried);
      if (result instanceof Result.Refused(Problem problem)) {
        assertThat(problem.op()).as(problem.detail()).isBetween(0, change.ops().size() - 1);
        refused++;
      } else {
        assertThat(acceptedOnly.submit(Caller.OPERATOR, change)).isEqualTo(result);
        all.settle();
        acceptedOnly.settle();
      }
      assertThat(all.image()).isEqualTo(acceptedOnly.image());
    }
    assertThat(refused).isBetween(STEPS / 10, STEPS * 7 / 10);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLoadedSnapshotCarriesOnAsReplayDoes(long seed) {
    RandomChanges changes = new RandomChanges(seed, seed % 2 == 0 ? Shape.SMALL : Shape.GUESTS);
    SplittableRandom random = new SplittableRandom(seed);
    Driver replayed = new Driver();
    Driver reloaded = new Driver();
    List<Command> sent = new ArrayList<>();
    for (int step = 0; step < STEPS; step++) {
      boolean retry = step > 0 && random.nextInt(5) == 0;
      sent.add(
          retry ? sent.get(random.nextInt(sent.size())) : command(changes, random, replayed, step));
      Image earlier = replayed.machine.capture();
      byte[] earlierBytes = Driver.bytes(earlier);
      replayed.now = reloaded.now += random.nextInt(8_000);
      assertThat(reloaded.apply(sent.getLast())).isEqualTo(replayed.apply(sent.getLast()));
      assertThat(reloaded.image()).isEqualTo(replayed.image());
      assertThat(Driver.bytes(earlier)).as("an image after later commands").isEqualTo(earlierBytes);
      if (random.nextInt(10) == 0) {
        reloaded.reload();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void acceptedChangesAloneGiveTheResourcesHoweverTheyAreBatchedOrSettled(long seed) {
    RandomChanges changes = new RandomChanges(seed, seed % 2 == 0 ? Shape.SMALL : Shape.GUESTS);
    SplittableRandom random = new SplittableRandom(seed);
    Driver live = new Driver();
    ConfigMachine oneByOne = new Driver().machine;
    for (int step = 0; step < STEPS / 2; step++) {
      List<byte[]> entry = new ArrayList<>();
      for (int count = 1 + random.nextInt(5); count > 0; count--) {
        entry.add(command(changes, random, live, step * 10 + count).encode());
      }
      Group group = live.machine.apply(0, entry).group();
      for (Change change : group == null ? List.<Change>of() : group.changes()) {
        Change shown =
            new Change(
                OperationParser.operations(Json.MAPPER.readTree(change.toJson()).get("ops")), null);
        assertThat(oneByOne.replay(List.of(shown)).group()).isNotNull();
      }
      assertThat(withoutGroups(oneByOne)).isEqualTo(withoutGroups(live.machine));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void recordsRebuildAValidState(long seed) {
    RandomChanges changes = new RandomChanges(seed, seed % 2 == 0 ? Shape.SMALL : Shape.GUESTS);
    Map<Long, Resource> mirror = new HashMap<>();
    for (int step = 0; step < STEPS; step++) {
      Group group = changes.nextGroup(4);
      assertThat(group.position().group()).isEqualTo(step + 1);
      assertThat(group.encoded().stream().map(ConfigRecord::decode).toList())
          .isEqualTo(group.records());
      assertThat(group.records().stream().map(record -> Store.id(record.kind(), record.key())))
          .doesNotHaveDuplicates();
      for (ConfigRecord record : group.records()) {
        switch (record) {
          case ConfigRecord.Put(Resource resource) -> mirror.put(Store.id(resource), resource);
          case ConfigRecord.Delete(Kind kind, int _, int key) ->
              assertThat(mirror.remove(Store.id(kind, key))).isNotNull();
        }
      }
      assertThat(new HashSet<>(mirror.values()))
          .isEqualTo(new HashSet<>(changes.machine().capture().resources()));
      assertValid(mirror);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsReadCanBeWrittenBackUnchanged(long seed) {
    RandomChanges changes = new RandomChanges(seed, Shape.SMALL);
    LongStream.range(0, STEPS).forEach(_ -> changes.next());
    ConfigMachine source = changes.machine();
    List<View> views =
        source.capture().resources().stream()
            .filter(resource -> source.find(resource.kind(), resource.key()) != null)
            .map(
                resource ->
                    source.get(
                        Caller.OPERATOR,
                        new ResourceName(
                            resource.kind(),
                            resource.kind().inTenant()
                                ? source.find(Kind.TENANT, resource.tenant()).name()
                                : "",
                            resource.name())))
            .toList()
            .reversed();
    Result.Accepted copy =
        new Driver()
            .accept(
                views.stream()
                    .map(view -> "{\"op\":\"put\"," + view.toJson().substring(1))
                    .toArray(String[]::new));
    assertThat(copy.resources().stream().map(View::fields).toList())
        .isEqualTo(views.stream().map(View::fields).toList());
  }

  private static Command command(
      RandomChanges changes, SplittableRandom random, Driver driver, int step) {
    String tenant = "t" + random.nextInt(3);
    Caller.Token token = Caller.Token.of(tenant + random.nextInt(2));
    return switch (step == 0 ? -1 : random.nextInt(25)) {
      case 0, 1 ->
          new Command.Settle(
              driver.machine.position().group() - random.nextInt(3),
              random.nextBoolean() ? List.of() : List.of(1 + random.nextInt(5)));
      case 2 -> new Command.IssueToken(tenant, token);
      case 3 -> new Command.RevokeToken(tenant, token.id());
      case 4, 5, 6 ->
          new Command.Submit(
              token,
              new Change(
                  OperationParser.change(
                      Driver.body(
                          "put port "
                              + tenant
                              + "/port-"
                              + random.nextInt(12)
                              + " {subnet: 'subnet-0'}")),
                  "k" + step));
      default ->
          new Command.Submit(
              Caller.OPERATOR,
              new Change(changes.next().ops(), random.nextBoolean() ? "k" + step : null));
    };
  }

  private static List<Object> withoutGroups(ConfigMachine machine) {
    return machine.capture().resources().stream()
        .filter(resource -> !(resource instanceof Switch node && node.deleted()))
        .map(
            resource ->
                resource instanceof Switch node
                    ? List.of(node.key(), node.name(), node.revision(), node.tunnelIp())
                    : resource)
        .toList();
  }

  /** The rules of a valid state, checked from scratch. */
  private static void assertValid(Map<Long, Resource> state) {
    Set<List<Object>> unique = new HashSet<>();
    List<Boolean> holds = new ArrayList<>();
    for (Resource resource : state.values()) {
      holds.add(
          !resource.kind().inTenant()
              || state.containsKey(Store.id(Kind.TENANT, resource.tenant())));
      for (Port.Binding at : resource.bindings()) {
        Switch node = (Switch) state.get(Store.id(Kind.SWITCH, at.switchKey()));
        holds.add(
            !node.deleted()
                && node.tunnelIp() == at.tunnelIp()
                && unique.add(List.of("seat", node.key(), at.seat())));
        holds.add(unique.add(List.of("site", Store.id(resource), node.key())));
      }
      switch (resource) {
        case Switch node -> holds.add(unique.add(List.of("datapath", node.datapathId())));
        case Subnet subnet -> {
          owned(state, subnet, Kind.NETWORK, subnet.network());
          if (subnet.routed()) {
            owned(state, subnet, Kind.ROUTER, subnet.router());
          }
          holds.add(
              subnet.cidr().hasHost(subnet.gatewayIp())
                  && unique.add(List.of("ip", subnet.key(), subnet.gatewayIp())));
          holds.add(
              state.values().stream()
                  .noneMatch(
                      each ->
                          each instanceof Subnet other
                              && other.key() != subnet.key()
                              && other.cidr().overlaps(subnet.cidr())
                              && (other.network() == subnet.network()
                                  || (other.routed() && other.router() == subnet.router()))));
        }
        case SecurityGroup group ->
            group.rules().stream()
                .filter(rule -> rule.remoteGroup() != 0)
                .forEach(rule -> owned(state, group, Kind.SECURITY_GROUP, rule.remoteGroup()));
        case Port port -> {
          Subnet subnet = (Subnet) owned(state, port, Kind.SUBNET, port.subnet());
          port.securityGroups().forEach(group -> owned(state, port, Kind.SECURITY_GROUP, group));
          holds.add(
              subnet.cidr().hasHost(port.ip())
                  && unique.add(List.of("ip", subnet.key(), port.ip()))
                  && unique.add(List.of("mac", subnet.network(), port.mac())));
          if (port.binding() != null) {
            Switch node = (Switch) state.get(Store.id(Kind.SWITCH, port.binding().switchKey()));
            holds.add(
                !node.deleted()
                    && node.tunnelIp() == port.binding().tunnelIp()
                    && unique.add(List.of("ofport", node.key(), port.binding().ofport())));
          }
        }
        default -> {}
      }
      assertThat(holds.contains(false)).as("%s breaks a rule", resource).isFalse();
    }
  }

  private static Resource owned(Map<Long, Resource> state, Resource from, Kind kind, int key) {
    Resource to = state.get(Store.id(kind, key));
    assertThat(to != null && to.tenant() == from.tenant())
        .as("%s refers to its tenant's %s", from, kind)
        .isTrue();
    return to;
  }
}
