package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ClaimsTest {
  @Test
  void agreesWithAMapWhileItGrowsAndShrinks() {
    var random = new SplittableRandom(1);
    var claims = new Claims();
    List<Map<Long, Long>> expected = List.of(new HashMap<>(), new HashMap<>());
    for (int percentHeld : new int[] {90, 2, 50, 0}) {
      for (long owner = 1; owner <= 40_000; owner++) {
        int scope = random.nextInt(2);
        long value = scope == 0 ? random.nextLong(-3, 4) : random.nextLong(-500, 500);
        Map<Long, Long> owners = expected.get(scope);
        assertThat(claims.owner(scope, value)).isEqualTo(owners.getOrDefault(value, 0L));
        boolean held = random.nextInt(100) < percentHeld;
        claims.set(scope, value, owner, held);
        var _ = held ? owners.put(value, owner) : owners.remove(value);
      }
      for (int scope = 0; scope < 2; scope++) {
        List<Long> listed = new ArrayList<>();
        claims.forEachOwner(scope, listed::add);
        assertThat(listed).containsExactlyInAnyOrderElementsOf(expected.get(scope).values());
      }
    }
  }
}
