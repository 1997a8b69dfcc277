package dev.tern.consensus;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The leader takes each {@link Proposer}'s commands in order. So long commands have their own, with
 * its own link, and short ones pass them on a narrow line.
 */
record Proposers<R>(Proposer<R> ofShort, Proposer<R> ofLong) {
  void propose(byte[] command, boolean urgent, Consumer<Outcome<R>> done) {
    (command.length < ReplicatedLog.LONG_COMMAND_BYTES ? ofShort : ofLong)
        .propose(command, urgent, done);
  }

  void applied(List<ProposedCommand> commands, List<R> results) {
    for (int i = 0; i < results.size(); i++) {
      ofShort.applied(commands.get(i), results.get(i));
      ofLong.applied(commands.get(i), results.get(i));
    }
  }

  CompletableFuture<Void> stragglersArrived() {
    return CompletableFuture.allOf(ofShort.stragglersArrived(), ofLong.stragglersArrived());
  }

  void each(Consumer<Proposer<R>> step) {
    step.accept(ofShort);
    step.accept(ofLong);
  }
}
