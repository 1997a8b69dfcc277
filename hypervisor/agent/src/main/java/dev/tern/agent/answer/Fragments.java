package dev.tern.agent.answer;

import dev.tern.openflow.PacketIn;
import dev.tern.universal.Association;
import dev.tern.universal.Question;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives a datagram's fragments the fate of its first, which has the ports. The tracker hands out
 * all of them at once, so few datagrams are ever open here, but they may come in any order.
 */
final class Fragments {
  private static final int MOST_OPEN = 64;
  private static final int MOST_BYTES = 0xffff;
  private static final long LIFE_MILLIS = 1000;

  private record Key(long zone, long inbound, Piece.Datagram datagram) {}

  private static final class Open {
    final long since;
    final List<PacketIn> waiting = new ArrayList<>();
    @Nullable Consumer<PacketIn> fate;
    int bytes;
    int length = MOST_BYTES;

    Open(long since) {
      this.since = since;
    }
  }

  private final LinkedHashMap<Key, Open> open = new LinkedHashMap<>();

  /** {@code judge} gets a whole packet or a first fragment, and says what to do with each part. */
  void take(PacketIn packet, long now, Function<PacketIn, Consumer<PacketIn>> judge) {
    Piece piece = Piece.in(packet.frame());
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
    if (datagram.fate != null) {
      datagram.waiting.forEach(datagram.fate);
      datagram.waiting.clear();
    }
    if (datagram.bytes < datagram.length) {
      open.put(key, datagram);
      if (open.size() > MOST_OPEN) {
        open.pollFirstEntry();
      }
    }
  }
}
