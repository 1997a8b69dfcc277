package dev.tern.config;

import dev.tern.config.numbers.Identities;
import dev.tern.config.state.HistoryOpening;
import dev.tern.config.state.HistoryStarts;
import dev.tern.config.state.State;
import dev.tern.node.Feature;
import dev.tern.stream.Position;

/** Starts a new history, in which no number of a lost one comes again. */
final class NewHistory {
  private NewHistory() {}

  /** See {@link ConfigMachine#startHistory}. */
  static void start(State state, long timeMillis, boolean begun) {
    int perMilli = HistoryOpening.numbersPerMilli(state.levels.current());
    long first =
        Math.max(perMilli * timeMillis, Math.max(state.position.group(), state.revision) + 1);
    if (state.levels.has(Feature.STORED_HISTORY_STARTS)) {
      state.numbers.released().forEach(each -> each.skip(first - state.revision));
      state.histories.add(new HistoryStarts.Start(first, state.position.group(), begun));
    }
    state.position = new Position(state.position.cluster(), first, state.position.chain());
    state.revision = first;
    state.historyBegan = first;
    if (state.levels.has(Feature.HELD_RANGES)) {
      state.suspectLostHistory();
    } else if (state.levels.has(Feature.HELD_OUTSIDE_ADDRESSES)) {
      state.numbers.addresses.releaseFromLostHistory(state.store, first);
    }
    if (state.levels.has(Feature.TOKENS_END_WITH_HISTORY)) {
      state.tokens.revokeEverything();
    }
    if (!begun) {
      state.numbers.startApart(new Identities(state.position.cluster() * (first | 1)), true);
    }
  }
}
