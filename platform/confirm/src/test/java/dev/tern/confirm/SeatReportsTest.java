package dev.tern.confirm;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.junit.jupiter.api.Test;

class SeatReportsTest {
  private static final long CLUSTER = 7;
  private static final int SWITCH = 3;

  private final SeatReports reports = new SeatReports();

  @Test
  void theNewestDriverOutranksAnOlderOneAndAnyStandby() {
    reports.follow(CLUSTER);
    say("standby", new SeatReport(CLUSTER, false, IntSet.of(40_001)));
    assertTaken(40_001);
    say("paused", new SeatReport(CLUSTER, true, IntSet.of(40_002)));
    say("standby", new SeatReport(CLUSTER, false, IntSet.of(40_003)));
    assertTaken(40_002);
    say("successor", new SeatReport(CLUSTER, true, IntSet.of()));
    assertTaken();
    say("successor", null);
    assertTaken(40_002);
    reports.closed("paused");
    assertTaken(40_003);
    reports.closed("standby");
    assertTaken();
  }

  @Test
  void aWordCountsOnlyOnceItIsKnownToBeAboutThisCluster() {
    say("ours", new SeatReport(CLUSTER, true, IntSet.of(40_001)));
    say("theirs", new SeatReport(CLUSTER + 1, true, IntSet.of(40_002)));
    assertTaken();
    reports.follow(CLUSTER);
    assertTaken(40_001);
  }

  private void say(String link, SeatReport report) {
    ByteBuf frame = Unpooled.buffer();
    SeatReports.write(frame, SWITCH, report);
    reports.read(link, frame.skipBytes(Integer.BYTES + 1));
  }

  private void assertTaken(int... seats) {
    assertThat(reports.taken().on(SWITCH).toIntArray()).containsExactlyInAnyOrder(seats);
  }
}
