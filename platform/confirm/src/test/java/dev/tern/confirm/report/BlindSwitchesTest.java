package dev.tern.confirm.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.report.LaggingSwitch.Condition;
import dev.tern.confirm.report.LaggingSwitch.Contact;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.AbstractMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BlindSwitchesTest {
  private final ReplicaView view = new ReplicaView();

  @Test
  void aWaitLooksOnlyAtTheSwitchesThatItsTenantHasLeft() {
    var asked = new HashSet<Object>();
    var departures =
        new Departures(
            9,
            new AbstractMap<>() {
              @Override
              public Set<Integer> get(Object key) {
                asked.add(key);
                return Set.of((Integer) key);
              }

              @Override
              public Set<Map.Entry<Integer, Set<Integer>>> entrySet() {
                return Set.of();
              }
            });
    for (int key = 1; key <= 1000; key++) {
      report(key, List.of(new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 1, 9)));
    }
    assertThat(holdingUp(new AwaitedChange(5, 3), departures)).containsExactly(3);
    asked.clear();
    assertThat(holdingUp(new AwaitedChange(5, 7), departures)).containsExactly(7);
    assertThat(asked).hasSize(1);
  }

  @Test
  void itFindsWhatALookAtEverySwitchWould() {
    var random = new Random(1);
    Departures departures = Departures.UNKNOWN;
    for (int step = 0; step < 5000; step++) {
      var blind = new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 1, random.nextInt(1, 10));
      var own =
          new UnconfirmedRange(random.nextInt(6), random.nextInt(1, 10), UnconfirmedRange.OPEN);
      report(
          random.nextInt(8),
          List.of(List.of(blind), List.of(own), List.of(blind, own)).get(random.nextInt(3)));
      if (random.nextInt(20) == 0) {
        var left = new HashMap<Integer, Set<Integer>>();
        random.ints(12, 0, 8).forEach(key -> left.put(key, Set.of(random.nextInt(1, 6))));
        departures = new Departures(random.nextInt(5, 12), left);
      }
      var change =
          new AwaitedChange(
              random.nextInt(1, 12),
              random.ints(random.nextInt(3), 0, 6).toArray(),
              random.ints(random.nextInt(2), 0, 8).toArray(),
              random.nextBoolean());
      Departures known = departures;
      assertThat(holdingUp(change, known))
          .containsExactlyInAnyOrderElementsOf(
              view.lagging().stream()
                  .filter(entry -> entry.holdsUp(change, known))
                  .map(LaggingSwitch::key)
                  .toList());
    }
  }

  private Set<Integer> holdingUp(AwaitedChange change, Departures departures) {
    var keys = new HashSet<Integer>();
    var _ =
        view.firstHoldingUp(
            change,
            departures,
            key -> {
              keys.add(key);
              return false;
            });
    return keys;
  }

  private void report(int key, List<UnconfirmedRange> lacks) {
    ByteBuf body = Unpooled.buffer();
    new LaggingSwitch(
            key,
            "hv",
            "",
            lacks,
            0,
            false,
            true,
            List.of(),
            Condition.SOUND,
            Contact.REACHED,
            key,
            0)
        .write(body);
    view.read(Frames.LAGGING, body);
  }
}
