package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.model.Network;
import dev.tern.model.Resource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  private record Capture(List<Collection<Resource>> parts, Set<Resource> expected) {}

  @Test
  void laterWritesLeaveEveryCaptureAsItWas() {
    var random = new SplittableRandom(1);
    var table = new KeyTable();
    Map<Integer, Resource> expected = new HashMap<>();
    List<Capture> captures = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      int key = 1 + random.nextInt(40) * 131_072 + random.nextInt(100);
      Resource old = expected.remove(key);
      assertThat(table.get(key)).isSameAs(old);
      if (old != null) {
        table.remove(key);
      }
      if (random.nextBoolean()) {
        expected.put(key, new Network(1, key, "n", step));
        table.add(expected.get(key));
      }
      if (random.nextInt(500) == 0) {
        captures.add(new Capture(table.capture(), Set.copyOf(expected.values())));
      }
    }
    assertThat(table.size()).isEqualTo(expected.size());
    assertThat(captures).hasSizeGreaterThan(10);
    for (Capture capture : captures) {
      Object[] found = capture.parts.stream().flatMap(Collection::stream).toArray();
      assertThat(Set.of(found)).isEqualTo(capture.expected);
    }
  }
}
