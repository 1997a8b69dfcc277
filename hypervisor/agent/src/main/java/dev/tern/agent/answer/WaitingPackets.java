package dev.tern.agent.answer;

import dev.tern.openflow.PacketIn;
import dev.tern.universal.Question;
import java.util.ArrayList;
import java.util.List;

/** The packets that wait for one neighbour's MAC. Those that find no room are lost. */
final class WaitingPackets {
  /** Sixteen frames of the usual size, or two jumbo frames. */
  private static final int MOST_BYTES = 24 << 10;

  private static final int MOST_PACKETS = 16;

  private final List<PacketIn> packets = new ArrayList<>();
  private int bytes;

  void add(PacketIn packet) {
    if (packets.size() < MOST_PACKETS && bytes + packet.frame().length <= MOST_BYTES) {
      packets.add(packet);
      bytes += packet.frame().length;
    }
  }

  void resume(Outbox out) {
    packets.forEach(each -> out.resume(each, Question.NEIGHBOUR_WANTED, each.frame()));
  }
}
