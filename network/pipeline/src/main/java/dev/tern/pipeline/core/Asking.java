package dev.tern.pipeline.core;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.universal.Question;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * Handing packets to the hypervisor's agent. It flags whoever asks too often, in a table of its
 * own.
 */
public final class Asking {
  private Asking() {}

  public static List<Rule> base() {
    return List.of(
        Table.ASK.rule(Match.ANY, Register.HUSHED.set(0), Table.QUIET.call(), Table.ASKED.call()),
        Table.ASKED.rule(Register.HUSHED.is(0), handOver(new byte[1])));
  }

  public static Action[] ask(Question question) {
    return new Action[] {Register.QUESTION.set(question.code()), Table.ASK.call()};
  }

  /**
   * Has the packet counted by a rule of the agent's, which no change of a tenant's replaces.
   *
   * @param whose loads the {@link Register#ADDRESS}, unless that is there
   */
  public static Action count(Question direction, Action... whose) {
    Stream<Action> counting =
        Stream.of(Register.QUESTION.set(direction.code()), Table.QUIET.call());
    return new Action.Clone(Stream.concat(Stream.of(whose), counting).toList());
  }

  public static Action handOver(byte[] note) {
    return new Action.Controller(Question.AGENT, HexFormat.of().formatHex(note));
  }

  /** Where a packet goes on that the agent hands back. */
  public static Rule resume(Question question, Match match, Action... actions) {
    return Table.RESUME.rule(match.and(Register.QUESTION.is(question.code())), actions);
  }
}
