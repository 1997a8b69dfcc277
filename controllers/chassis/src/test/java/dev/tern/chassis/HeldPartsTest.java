package dev.tern.chassis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.table.Deltas;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.RuleEdit;
import dev.tern.chassis.table.RuleStore;
import dev.tern.chassis.table.Update;
import dev.tern.node.Digests;
import dev.tern.node.Endpoint;
import dev.tern.node.Shard;
import dev.tern.node.sim.Seeds;
import dev.tern.stream.Position;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Parts are held at random, come late, and are applied a few records at a time. */
class HeldPartsTest {
  private static final Shard WHOLE = new Shard(0, 1);
  private static final int SWITCHES = 5;
  private static final int TENANTS = 4;

  @Test
  void everyTableIsThatOfItsFrontierAfterEveryStep() {
    Seeds.play(60, seed -> new Story(seed).play());
  }

  @Test
  void aPartFromAnotherHistoryIsRefused() {
    var store = new RuleStore(_ -> true);
    store.apply(
        new Position(1, 5, 50), List.of(new ChassisRecord.Hold(7, 1).encode()), new Story(1));
    List<byte[]> part = List.of(new ChassisRecord.HeldPart(7, 0).encode());

    assertThat(store.deliver(new Position(1, 5, 51), part)).isFalse();
    assertThat(store.deliver(new Position(1, 5, 50), part)).isTrue();
  }

  private static final class Story implements RuleStore.Listener {
    private record Bulk(Position at, List<byte[]> records) {}

    private final Random random;
    private final Cloud cloud = new Cloud();
    private final RuleStore store = new RuleStore(_ -> true);
    private final List<Plan> plans = new ArrayList<>(List.of(Plan.EMPTY));
    private final ArrayDeque<Bulk> bulkLane = new ArrayDeque<>();
    private final Map<Integer, DesiredTable> tables = new HashMap<>();

    /** The edits of all the updates that each switch was given. */
    private final Map<Integer, List<RuleEdit>> written = new HashMap<>();

    Story(long seed) {
      random = new Random(seed);
    }

    void play() {
      for (int key = 1; key <= SWITCHES; key++) {
        var address = new Endpoint("hv-" + key, 1, false);
        cloud.switches.put(key, new SwitchPut(key, "hv-" + key, address, key, 1, 0, false));
      }
      for (int step = 0; step < 200; step++) {
        switch (random.nextInt(6)) {
          case 0 -> commit();
          case 1 -> deliver();
          default -> store.work(1 + random.nextInt(8), this);
        }
        check();
      }
      while (!bulkLane.isEmpty()) {
        deliver();
      }
      store.work(Integer.MAX_VALUE, this);
      assertThat(tables.values()).allMatch(table -> table.frontier() == Long.MAX_VALUE);
      check();
    }

    private void commit() {
      for (int left = 1 + random.nextInt(3); left > 0; left--) {
        int tenant = 1 + random.nextInt(TENANTS);
        var slot = new Cloud.Slot(1 + random.nextInt(SWITCHES), 1 + random.nextInt(2));
        switch (random.nextInt(3)) {
          case 0 -> cloud.ports.put(slot, tenant);
          case 1 -> cloud.ports.remove(slot);
          default -> cloud.policies.put(tenant, random.nextInt(6));
        }
      }
      Plan next = cloud.plan();
      var at = new Position(1, plans.size(), plans.size());
      var prompt = new ArrayList<byte[]>();
      var bulk = new ArrayList<byte[]>();
      next.recordsSince(plans.getLast(), WHOLE, _ -> true).stream()
          .map(ChassisRecord::decode)
          .sorted(
              Comparator.comparingInt(
                  record ->
                      record instanceof ChassisRecord.SpanLeave
                          ? 2
                          : record instanceof ChassisRecord.SpanJoin ? 1 : 0))
          .collect(Collectors.groupingBy(ChassisRecord::tenant, TreeMap::new, Collectors.toList()))
          .forEach(
              (tenant, part) -> {
                boolean held = tenant != 0 && random.nextInt(3) == 0;
                if (held) {
                  part.forEach(
                      each ->
                          prompt.add(new ChassisRecord.Hold(tenant, each.switchKey()).encode()));
                  bulk.add(new ChassisRecord.HeldPart(tenant, part.size()).encode());
                }
                part.forEach(record -> (held ? bulk : prompt).add(record.encode()));
              });
      plans.add(next);
      store.apply(at, prompt, this);
      if (!bulk.isEmpty()) {
        bulkLane.add(new Bulk(at, bulk));
      }
    }

    private void deliver() {
      Bulk next = bulkLane.poll();
      assertThat(next == null || store.deliver(next.at, next.records)).isTrue();
    }

    private void check() {
      tables.forEach(
          (key, table) -> {
            var expected =
                plans.get((int) Math.min(plans.size() - 1, table.frontier())).rulesOn(key);
            assertThat(Deltas.of(table.fill(), key).adds())
                .containsExactlyInAnyOrderElementsOf(expected);
            assertThat(Deltas.of(written.get(key), key).adds())
                .containsExactlyInAnyOrderElementsOf(expected);
            assertThat(table.digest())
                .isEqualTo(expected.stream().mapToLong(rule -> Digests.of(rule.bytes())).sum());
          });
    }

    @Override
    public void put(SwitchPut record, DesiredTable table) {
      tables.put(record.key(), table);
      written.putIfAbsent(record.key(), new ArrayList<>());
    }

    @Override
    public void dropped(int switchKey) {
      throw new AssertionError("no switch is dropped here");
    }

    @Override
    public void frontier(int switchKey, long group) {}

    @Override
    public void updated(int switchKey, Update update) {
      written.get(switchKey).addAll(update.edits());
    }
  }
}
