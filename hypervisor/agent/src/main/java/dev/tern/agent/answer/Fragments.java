package dev.tern.agent.answer;

import dev.tern.openflow.PacketIn;
import dev.tern.universal.Association;
import dev.tern.universal.Question;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives a datagram's fragments the fate of its first, which has the ports. The tracker mostly hands
 * out all of them at once, so few datagrams are open here. But they may come in any order, or
 * never.
 */
final class Fragments {
  /** For all open datagrams. Past it, the port that takes most gives up its oldest. */
  private static final int MOST_MEMORY = 2 << 20;

  /** What a datagram is charged besides its frames, so at most 64 are open. */
  private static final int DATAGRAM_MEMORY = MOST_MEMORY / 64;

  /** What a frame is charged besides its bytes. */
  private static final int FRAME_MEMORY = 1024;

  private static final int MOST_BYTES = 0xffff;
  private static final long LIFE_MILLIS = 1000;

  private record Key(long zone, long inbound, DatagramPiece.Datagram datagram) {}

  private static final class Open {
    final long since;
    final List<PacketIn> waiting = new ArrayList<>();
    @Nullable Consumer<PacketIn> fate;
    int memory = DATAGRAM_MEMORY;
    int bytes;
    int length = MOST_BYTES;

    Open(long since) {
      this.since = since;
    }
  }

  private final LinkedHashMap<Key, Open> open = new LinkedHashMap<>();

  /** {@code judge} gets a whole packet or a first fragment, and says what to do with each part. */
  void take(PacketIn packet, long now, Function<PacketIn, Consumer<PacketIn>> judge) {
    DatagramPiece piece = DatagramPiece.in(packet.frame());
    if (piece.isWhole()) {
      judge.apply(packet).accept(packet);
      return;
    }
    var key = new Key(packet.get(Question.ASKER), packet.get(Association.INBOUND), piece.of());
    Open datagram = open.remove(key);
    if (datagram == null || now - datagram.since > LIFE_MILLIS) {
      datagram = new Open(now);
    }
    datagram.bytes += piece.bytes();
    datagram.length = piece.more() ? datagram.length : piece.offset() + piece.bytes();
    datagram.fate = piece.offset() == 0 ? judge.apply(packet) : datagram.fate;
    datagram.waiting.add(packet);
    datagram.memory += FRAME_MEMORY + packet.frame().length;
    if (datagram.fate != null) {
      datagram.waiting.forEach(datagram.fate);
      datagram.waiting.clear();
      datagram.memory = DATAGRAM_MEMORY;
    }
    if (datagram.bytes < datagram.length) {
      open.put(key, datagram);
      makeRoom();
    }
  }

  private void makeRoom() {
    while (open.values().stream().mapToInt(datagram -> datagram.memory).sum() > MOST_MEMORY) {
      Map<Long, Integer> byZone = new HashMap<>();
      open.forEach((key, datagram) -> byZone.merge(key.zone, datagram.memory, Integer::sum));
      long largest = Collections.max(byZone.entrySet(), Map.Entry.comparingByValue()).getKey();
      open.keySet().stream().filter(key -> key.zone == largest).findFirst().ifPresent(open::remove);
    }
  }
}
