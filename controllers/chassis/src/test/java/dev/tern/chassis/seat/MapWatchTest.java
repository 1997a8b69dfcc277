package dev.tern.chassis.seat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.node.Link;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.openflow.SwitchPort;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class MapWatchTest {
  private static final class Unanswered implements Link {
    @Override
    public ByteBuf buffer(int expectedBytes) {
      return Unpooled.buffer(expectedBytes);
    }

    @Override
    public void send(ByteBuf frames) {
      frames.release();
    }

    @Override
    public boolean writable() {
      return true;
    }

    @Override
    public void close(String reason) {}
  }

  /** A claim raises a busy switch's rules version to 5, and leaves 0.3.0's table as it is. */
  @Test
  @KnownBug("busy-takeover-darkens-guests")
  void aClaimedSwitchIsGivenItsMapLikeOneThatWasNotClaimed() {
    var watch = new MapWatch(new Unanswered(), _ -> {});
    watch.handle(new Reply.PortStatus(0, new SwitchPort(7, "tap0", 0x52, false, false), false));
    List<EncodedRule> table =
        List.of(Rule.of(0, 100, Match.ANY.with(MatchField.IN_PORT, 7)).withCookie(42).encode());
    List<EncodedRule> unclaimed = watch.seed(3, table);
    assertThat(unclaimed).isNotEmpty();
    List<EncodedRule> claimed = watch.seed(5, table);
    KnownBugs.demand(() -> assertThat(claimed).isEqualTo(unclaimed));
  }
}
