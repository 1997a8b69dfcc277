package dev.tern.config.numbers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.numbers.ReleasedOfports.Release;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReleasedOfportsTest {
  private static final int REST = 2_000;

  @Test
  void agreesWithMapsThatForgetEachReleaseOnTime() {
    var random = new SplittableRandom(1);
    var released = new ReleasedOfports();
    Map<Long, Release> last = new HashMap<>();
    Map<Long, Release> unsettled = new HashMap<>();
    for (long revision = 1; revision <= 50 * REST; revision++) {
      long group = 1 + revision / 3;
      long slot = ReleasedOfports.slot(random.nextInt(5), random.nextInt(600));
      Release earlier = last.get(slot);
      assertThat(released.resting(slot, 2))
          .isEqualTo(earlier != null && earlier.revision() + REST >= revision);
      assertThat(released.unsettled(slot, 2)).isEqualTo(unsettled.containsKey(slot));
      last.put(slot, new Release(slot, 1, group, revision));
      unsettled.put(slot, last.get(slot));
      released.release(slot, 1, group, revision);
      released.age(revision, REST, Integer.MAX_VALUE);
      long datapath = random.nextInt(5);
      long zero = ReleasedOfports.slot(datapath, 0);
      if (random.nextInt(500) == 0) {
        long through = group - random.nextInt(200);
        released.settle(
            through,
            datapath == 0 ? Map.of(0L, -1L) : Map.of(0L, -1L, datapath, -1L),
            FeatureLevel.TOP);
        unsettled
            .values()
            .removeIf(
                it ->
                    it.group() <= through
                        && (it.slot() & ~0xffff) != zero
                        && (it.slot() & ~0xffff) != ReleasedOfports.slot(0, 0));
      } else if (random.nextInt(2_000) == 0) {
        released.registeredAgain(LongStream.of(datapath), group);
        unsettled.replaceAll(
            (at, it) -> (at & ~0xffff) == zero ? new Release(at, 1, group, it.revision()) : it);
      } else if (random.nextInt(9_000) == 0) {
        byte[] bytes = Wire.toBytes(released.copy()::write);
        released = new ReleasedOfports();
        released.read(Unpooled.wrappedBuffer(bytes));
        assertThat(Wire.toBytes(released::write)).isEqualTo(bytes);
      }
    }
  }

  /** With few slots most releases are superseded, and with many, too many would rest. */
  @ParameterizedTest
  @ValueSource(ints = {300, 1_100, 60_000})
  void wideChangesTakeBoundedMemoryAndAMemberThatLoadsAnImageAgrees(int slots) {
    int most = 1_000;
    var random = new SplittableRandom(slots);
    var released = new ReleasedOfports();
    var loaded = new ReleasedOfports();
    Map<Long, Long> resting = new HashMap<>();
    Map<Long, Long> unsettled = new HashMap<>();
    for (long revision = 1; revision <= 1_500; revision++) {
      for (int count = random.nextInt(200); count > 0; count--) {
        long slot = ReleasedOfports.slot(1, 1 + random.nextInt(slots));
        released.release(slot, 1, revision, revision);
        loaded.release(slot, 1, revision, revision);
        resting.put(slot, revision);
        unsettled.put(slot, revision);
      }
      long rested = revision - REST / 2;
      resting.values().removeIf(at -> at <= rested);
      while (resting.size() > most) {
        resting.values().removeIf(Collections.min(resting.values())::equals);
      }
      long settled = revision - 3;
      unsettled.values().removeIf(at -> at <= settled);
      ReleasedOfports shown = released.copy();
      byte[] before = Wire.toBytes(shown::write);
      for (ReleasedOfports each : List.of(released, loaded)) {
        each.age(revision, REST / 2, most);
        each.settle(settled, Map.of(), FeatureLevel.TOP);
        assertThat(each.stored()).isLessThan(10_000);
        for (int i = 0; i < 100; i++) {
          long slot = ReleasedOfports.slot(1, 1 + random.nextInt(slots));
          assertThat(each.resting(slot, 2)).isEqualTo(resting.containsKey(slot));
          assertThat(each.unsettled(slot, 2)).isEqualTo(unsettled.containsKey(slot));
        }
      }
      assertThat(Wire.toBytes(shown::write)).isEqualTo(before);
      byte[] image = Wire.toBytes(released::write);
      assertThat(Wire.toBytes(loaded::write)).isEqualTo(image);
      if (random.nextInt(100) == 0) {
        loaded = new ReleasedOfports();
        loaded.read(Unpooled.wrappedBuffer(image));
      }
    }
  }
}
