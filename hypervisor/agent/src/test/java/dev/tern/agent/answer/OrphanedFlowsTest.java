package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrphanedFlowsTest {
  private static final int ESP = 50;

  /** Rules of version 7 set this bit when they report a flow that two guests have sent to. */
  private static final Match DISPUTED = Match.ANY.with(MatchField.REG4.slice(21, 1), 1);

  @ParameterizedTest(name = "on the kernel: {0}")
  @ValueSource(booleans = {false, true})
  void aFlowThatOlderRulesHaveShutIsNotEnded(boolean onKernel) {
    var out = new Outbox(Unpooled.buffer());
    var orphans = new OrphanedFlows(out, () -> onKernel);
    byte[] frame = Headers.ip(0x0a74_cb00_710aL, 1, 2, 3, ESP, Unpooled.buffer().writeLong(0));

    orphans.end(new PacketIn(0, frame, DISPUTED, new byte[1]), 1_000);
    assertThat(out.bytes().readableBytes()).isZero();

    orphans.end(new PacketIn(0, frame, Match.ANY, new byte[1]), 1_000);
    assertThat(out.bytes().readableBytes()).isPositive();
  }
}
