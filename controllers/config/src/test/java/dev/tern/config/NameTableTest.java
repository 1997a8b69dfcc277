package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NameTableTest {
  @Test
  void agreesWithAMapWhileItGrowsAndShrinks() {
    var random = new SplittableRandom(1);
    var table = new NameTable();
    Map<ResourceName, Resource> expected = new HashMap<>();
    for (int percentAdded : new int[] {90, 2, 50, 0}) {
      for (int step = 0; step < 20_000; step++) {
        String name = "n" + random.nextInt(500);
        Resource fresh =
            random.nextBoolean()
                ? new Network(1, step, name, 1)
                : new Router(1, step, name, 1, List.of());
        var id = new ResourceName(fresh.kind(), "", name);
        Resource old = expected.remove(id);
        assertThat(table.find(fresh.kind(), name)).isSameAs(old);
        if (old != null) {
          table.remove(old);
        }
        if (random.nextInt(100) < percentAdded) {
          table.add(fresh);
          expected.put(id, fresh);
        }
      }
      List<Resource> listed = Stream.of(Kind.values()).flatMap(table::of).toList();
      assertThat(listed).hasSameSizeAs(expected.values());
      assertThat(new HashSet<>(listed)).isEqualTo(new HashSet<>(expected.values()));
    }
    assertThat(table.isEmpty()).isTrue();
    assertThat(table.slots()).isEqualTo(new NameTable().slots());
  }
}
