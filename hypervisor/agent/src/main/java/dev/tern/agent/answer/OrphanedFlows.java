package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Messages;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Slice;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Ends a translated flow whose ports the tracker does not read, once its guest no longer has its
 * address. Each packet from the outside would keep it alive, and no other flow of the router can
 * reach that host meanwhile.
 */
final class OrphanedFlows {
  /** The switch searches its whole tracker for each. The next packet asks again. */
  private static final long APART_MILLIS = 250;

  /** The frame is for a MAC that ends in the router's address. */
  private static final int OUTSIDE_ADDRESS_AT = 2;

  /** 127.0.0.1, which never leaves. */
  private static final int NOWHERE = 0x7f00_0001;

  /**
   * Rules of version 7 also report a flow that they have shut because a second guest sent the like.
   * If it ended, that guest could take it over, and would get the first one's packets.
   */
  private static final Slice DISPUTED = MatchField.REG4.slice(21, 1);

  private final Outbox out;
  private final BooleanSupplier onKernel;
  private long endedAt;

  OrphanedFlows(Outbox out, BooleanSupplier onKernel) {
    this.onKernel = onKernel;
    this.out = out;
  }

  void end(PacketIn reply, long now) {
    if (reply.get(DISPUTED) == 1 || Math.abs(now - endedAt) < APART_MILLIS) {
      return;
    }
    endedAt = now;
    ByteBuf frame = Unpooled.wrappedBuffer(reply.frame());
    int zone = (int) reply.get(Question.ASKER);
    int peer = frame.getInt(Headers.IP_SOURCE);
    if (onKernel.getAsBoolean()) {
      force(
          reply,
          zone,
          peer,
          frame.getInt(OUTSIDE_ADDRESS_AT),
          new Action.Nat(/* source= */ false, NOWHERE));
      force(reply, zone, NOWHERE, peer);
    } else {
      Messages.flushFlows(
          out.bytes(),
          Outbox.XID,
          zone,
          frame.getUnsignedByte(Headers.IP_PROTOCOL),
          /* opener= */ frame.getInt(Headers.IP_DESTINATION),
          /* called= */ peer);
    }
  }

  /**
   * Open vSwitch cannot flush such a flow in the kernel's tracker. A forced commit of a reply ends
   * it, but makes an entry with the same addresses. So that one is translated to nowhere, and a
   * reply from there ends it too.
   */
  private void force(PacketIn reply, int zone, int from, int to, Action... translation) {
    out.send(
        List.of(
            Action.set(MatchField.IP_SRC, Integer.toUnsignedLong(from)),
            Action.set(MatchField.IP_DST, Integer.toUnsignedLong(to)),
            new Action.Ct(
                /* commit= */ true,
                /* force= */ true,
                null,
                zone,
                Action.Ct.NO_TABLE,
                List.of(translation))),
        reply.frame());
  }
}
