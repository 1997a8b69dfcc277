package dev.tern.input;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.Command;
import dev.tern.config.UpPorts;
import dev.tern.confirm.TakenSeats;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Tells the log which ports have gone up or down, so that every member has the same events. It
 * compares what it hears with what the log holds, so a lost or late command is mended by the next.
 * One thread at a time calls {@link #report}, on the leader.
 */
final class UpReporter {
  /** Bounds what one command costs the apply thread. */
  private static final int SEATS_PER_COMMAND = 4096;

  private final TakenSeats heard;
  private final Supplier<UpPorts> logged;
  private final Function<Command, CompletableFuture<?>> submit;
  private CompletableFuture<?> underWay = completedFuture(true);

  /** Switches take turns, so that some which keep changing hold up no others. */
  private int lastSwitch;

  UpReporter(
      TakenSeats heard, Supplier<UpPorts> logged, Function<Command, CompletableFuture<?>> submit) {
    this.heard = heard;
    this.logged = logged;
    this.submit = submit;
  }

  void report() {
    if (!underWay.isDone()) {
      return;
    }
    UpPorts known = logged.get();
    var keys = new TreeSet<>(heard.switches());
    keys.addAll(known.switches());
    Map<Integer, IntSet> news = new HashMap<>();
    int seats = 0;
    for (var part : List.of(keys.tailSet(lastSwitch, false), keys.headSet(lastSwitch, true))) {
      for (int key : part) {
        IntSet now = heard.on(key);
        if (seats < SEATS_PER_COMMAND && !now.equals(known.seatsOn(key))) {
          news.put(key, now);
          seats += now.size() + known.seatsOn(key).size();
          lastSwitch = key;
        }
      }
    }
    if (!news.isEmpty()) {
      underWay = submit.apply(new Command.ReportUp(news));
    }
  }
}
