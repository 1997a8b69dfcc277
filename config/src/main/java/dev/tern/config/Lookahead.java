package dev.tern.config;

import dev.tern.model.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings what some commands are about to read into the processor's cache. A change follows chains
 * of look-ups, and waits for memory at each link. Here many changes' chains advance a link at a
 * time, so that their waits overlap.
 *
 * <p>It only reads, and nothing depends on what it finds: a wrong guess costs time alone. What is
 * read is added up and kept, or the compiler would drop the reading.
 */
final class Lookahead {
  /** More would push the first ones' data out of the cache again. */
  static final int COMMANDS = 32;

  private static final int MOST_OPERATIONS = 4 * COMMANDS;

  private final State state;

  @SuppressWarnings("unused")
  private int sum;

  Lookahead(State state) {
    this.state = state;
  }

  void fetch(List<Logged> commands) {
    List<Trail> trails = new ArrayList<>(commands.size());
    int nextPort = state.numbers.keys(Kind.PORT).last();
    for (Logged logged : commands) {
      if (logged.command instanceof Command.Submit(Caller caller, Change change)) {
        Access access = state.tokens.find(caller);
        Answers.Key key = access == null ? null : logged.key(access);
        for (int i = 0; i < change.ops().size() && trails.size() < MOST_OPERATIONS; i++) {
          Operation op = change.ops().get(i);
          if (op.target().kind().inTenant()) {
            boolean putsPort = op.verb() == Operation.Verb.PUT && op.target().kind() == Kind.PORT;
            trails.add(new Trail(state, op, key, putsPort ? ++nextPort : 0));
          }
        }
      }
    }
    sum += Trail.follow(trails.toArray(Trail[]::new));
  }
}
