package dev.tern.consensus.net;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** What the log's users tell each other with every pong. The log does not read it. Thread-safe. */
public final class PeerNotes {
  private record Note(long askedNanos, byte[] bytes) {}

  private final Map<String, Note> latest = new ConcurrentHashMap<>();
  private volatile Supplier<byte[]> own = () -> new byte[0];

  public void tell(Supplier<byte[]> note) {
    own = note;
  }

  /** The peer's last note, unless that is empty or may be from before the time. */
  public Optional<byte[]> of(String peer, long sinceNanos) {
    return Optional.ofNullable(latest.get(peer))
        .filter(note -> note.askedNanos - sinceNanos >= 0 && note.bytes.length > 0)
        .map(Note::bytes);
  }

  byte[] own() {
    return own.get();
  }

  void heard(String peer, long askedNanos, byte[] bytes) {
    latest.put(peer, new Note(askedNanos, bytes));
  }
}
