package dev.tern.input;

import dev.tern.config.Change;
import dev.tern.config.ConfigMachine.Applied;
import dev.tern.config.Group;
import dev.tern.config.Result;
import dev.tern.model.ConfigRecord;
import dev.tern.stream.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A group with an answer for each change. If a key came twice, each stands for the whole group. */
record Answered(
    Position position,
    List<Change> changes,
    List<ConfigRecord> records,
    List<Result.Accepted> answers) {
  static Answered of(Applied applied, Group group) {
    long number = group.position().group();
    List<Result.Accepted> answers = new ArrayList<>();
    for (Result result : applied.results()) {
      if (result instanceof Result.Accepted accepted && accepted.group() == number) {
        answers.add(accepted);
      }
    }
    if (answers.size() != group.changes().size()) {
      Reach all = Reach.union(number, answers.stream().map(Reach::of).toList());
      var whole = new Result.Accepted(number, List.of(), all.tenants(), all.switches());
      answers = Collections.nCopies(group.changes().size(), whole);
    }
    return new Answered(group.position(), group.changes(), group.records(), answers);
  }
}
