package dev.tern.system.packets;

import dev.tern.system.packets.Intent.Machine;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The connections that each port's switch knows, by their first packets. */
final class Memories {
  private record Key(
      String label,
      String switchName,
      String protocol,
      String from,
      int fromPort,
      String to,
      int toPort) {
    static Key of(Machine port, Datagram first) {
      return new Key(
          port.label(),
          port.switchName(),
          first.kind().protocol,
          first.from().ip(),
          first.from().port(),
          first.to().ip(),
          first.to().port());
    }
  }

  private final Map<Key, String> peers = new HashMap<>();

  /** Those that a port has only sent on, and that it may have picked up in the middle. */
  private final Set<Key> guesses = new HashSet<>();

  void received(Machine port, Datagram first, Machine peer) {
    Key key = Key.of(port, first);
    peers.putIfAbsent(key, peer.identity());
    guesses.remove(key);
  }

  void sent(Machine port, Datagram packet, Machine peer) {
    Key key = Key.of(port, packet);
    if (peers.putIfAbsent(key, peer.identity()) == null && packet.kind() != Datagram.Kind.SYN) {
      guesses.add(key);
    }
  }

  /** Whether the port knows for certain that the connection began with this packet. */
  boolean sure(Machine port, Datagram first) {
    return peer(port, first).isPresent() && !guesses.contains(Key.of(port, first));
  }

  /** The identity of the port that was at the other end, if this one knows the connection. */
  Optional<String> peer(Machine port, Datagram first) {
    return Optional.ofNullable(peers.get(Key.of(port, first)));
  }

  /** A port that leaves a switch leaves its connections behind, and never meets them again. */
  void keepFor(Intent intent) {
    forget(
        key ->
            intent
                .labelled(key.label)
                .filter(p -> p.switchName().equals(key.switchName))
                .isEmpty());
  }

  void forgetOn(String switchName) {
    forget(key -> key.switchName.equals(switchName));
  }

  private void forget(Predicate<Key> which) {
    peers.keySet().removeIf(which);
    guesses.removeIf(which);
  }
}
