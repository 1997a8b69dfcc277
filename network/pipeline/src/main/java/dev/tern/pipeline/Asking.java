package dev.tern.pipeline;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.universal.Question;
import java.util.HexFormat;
import java.util.List;

/**
 * Handing packets to the hypervisor's agent. It flags whoever asks too often, in a table of its
 * own.
 */
final class Asking {
  private Asking() {}

  static List<Rule> base() {
    return List.of(
        Table.ASK.rule(Match.ANY, Register.HUSHED.set(0), Table.QUIET.call(), Table.ASKED.call()),
        Table.ASKED.rule(Register.HUSHED.is(0), handOver(new byte[1])));
  }

  static Action[] ask(Question question) {
    return new Action[] {Register.QUESTION.set(question.code()), Table.ASK.call()};
  }

  static Action handOver(byte[] note) {
    return new Action.Controller(Question.AGENT, HexFormat.of().formatHex(note));
  }

  /** Where a packet goes on that the agent hands back. */
  static Rule resume(Question question, Match match, Action... actions) {
    return Table.RESUME.rule(match.and(Register.QUESTION.is(question.code())), actions);
  }
}
