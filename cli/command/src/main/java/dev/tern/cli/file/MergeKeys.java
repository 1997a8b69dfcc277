package dev.tern.cli.file;

import java.util.ArrayDeque;
import java.util.OptionalInt;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;

/** Finds an object with two {@code <<} keys, which the YAML library merges without a word. */
final class MergeKeys {
  private MergeKeys() {}

  /** The line of the first one that is repeated, counted from 1. */
  static OptionalInt repeated(String yaml, LoadSettings settings) {
    if (!yaml.contains("<<")) {
      return OptionalInt.empty();
    }
    var merged = new ArrayDeque<Boolean>();
    boolean afterKey = false;
    for (Event event : new Parse(settings).parseString(yaml)) {
      if (afterKey && !(event instanceof ScalarEvent) && !merged.isEmpty()) {
        if (merged.pop()) {
          return OptionalInt.of(event.getStartMark().map(Mark::getLine).orElse(0) + 1);
        }
        merged.push(true);
      }
      afterKey = event instanceof ScalarEvent key && key.isPlain() && key.getValue().equals("<<");
      if (event instanceof CollectionStartEvent) {
        merged.push(false);
      } else if (event instanceof CollectionEndEvent) {
        merged.pop();
      }
    }
    return OptionalInt.empty();
  }
}
