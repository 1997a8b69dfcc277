package dev.tern.agent.answer;

import dev.tern.openflow.Messages;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.BooleanSupplier;

/**
 * Ends a translated flow with no ports whose guest no longer has its address. Each packet from the
 * outside would keep it alive, and no other flow of the router can reach that host meanwhile. Open
 * vSwitch cannot end such a flow in the kernel's tracker.
 */
final class Orphans {
  /** The switch searches its whole tracker for each. The next packet asks again. */
  private static final long APART_MILLIS = 250;

  private final Outbox out;
  private final BooleanSupplier onKernel;
  private long endedAt;

  Orphans(Outbox out, BooleanSupplier onKernel) {
    this.onKernel = onKernel;
    this.out = out;
  }

  void end(PacketIn reply, long now) {
    if (Math.abs(now - endedAt) >= APART_MILLIS && !onKernel.getAsBoolean()) {
      endedAt = now;
      ByteBuf frame = Unpooled.wrappedBuffer(reply.frame());
      Messages.flushFlows(
          out.bytes(),
          Outbox.XID,
          (int) reply.get(Question.ASKER),
          frame.getUnsignedByte(Headers.IP_PROTOCOL),
          /* opener= */ frame.getInt(Headers.IP_DESTINATION),
          /* called= */ frame.getInt(Headers.IP_SOURCE));
    }
  }
}
