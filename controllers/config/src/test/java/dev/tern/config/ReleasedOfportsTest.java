package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ReleasedOfports.Release;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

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
      released.age(revision, REST);
      long datapath = random.nextInt(5);
      long zero = ReleasedOfports.slot(datapath, 0);
      if (random.nextInt(500) == 0) {
        long through = group - random.nextInt(200);
        released.settle(through, LongStream.of(0, datapath), FeatureLevel.TOP);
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
}
