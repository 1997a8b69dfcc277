package dev.tern.agent.upkeep;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** Whose turn it is to be probed, and who has stopped answering. Peers are tunnel addresses. */
final class TunnelPeers {
  private static final int SOUND_IN_A_ROUND = 8;
  private static final int SUSPECTS_IN_A_ROUND = 24;
  private static final int SILENT_AFTER = 3;

  /** So that the complaint fits a note. */
  private static final int MOST_NAMED = 40;

  /** How many probes in a row each has not answered, with the longest unasked first. */
  private final LinkedHashMap<Integer, Integer> misses = new LinkedHashMap<>();

  /** New peers are asked first. */
  void keepOnly(Set<Integer> peers) {
    misses.keySet().retainAll(peers);
    peers.stream()
        .filter(peer -> !misses.containsKey(peer))
        .forEach(peer -> misses.putFirst(peer, 0));
  }

  /** Each counts as having missed its probe, until it answers. */
  List<Integer> nextRound() {
    List<Integer> round = new ArrayList<>(with(count -> count > 0, SUSPECTS_IN_A_ROUND));
    round.addAll(with(count -> count == 0, SOUND_IN_A_ROUND));
    for (int peer : round) {
      misses.putLast(peer, Math.min(SILENT_AFTER, misses.getOrDefault(peer, 0) + 1));
    }
    return round;
  }

  void answered(int peer) {
    misses.replace(peer, 0);
  }

  /** Whether each has answered, or is known to be silent. */
  boolean settled() {
    return misses.values().stream().allMatch(count -> count == 0 || count == SILENT_AFTER);
  }

  /** To be asked at the end of a round. */
  List<String> silent() {
    return with(count -> count == SILENT_AFTER, Integer.MAX_VALUE).stream()
        .sorted()
        .limit(MOST_NAMED)
        .map(ip -> (ip >>> 24) + "." + (ip >> 16 & 255) + "." + (ip >> 8 & 255) + "." + (ip & 255))
        .toList();
  }

  private List<Integer> with(IntPredicate missed, int most) {
    return misses.entrySet().stream()
        .filter(peer -> missed.test(peer.getValue()))
        .limit(most)
        .map(Map.Entry::getKey)
        .toList();
  }
}
