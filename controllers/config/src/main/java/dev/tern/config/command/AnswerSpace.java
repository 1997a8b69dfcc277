package dev.tern.config.command;

import dev.tern.config.schema.Operation;
import java.util.List;

/**
 * The room that the kept {@link Answers} have for one caller's next.
 *
 * @param bytes the longest entry for a change that takes no access away
 * @param takesRefusal whether a refusal can be kept. Otherwise the caller is told to retry
 * @param takesLongRevocation whether a change that takes access away may have a long answer, and
 *     write several resources. From feature level 7 on, only the caller's own answers can end that
 */
public record AnswerSpace(long bytes, boolean takesRefusal, boolean takesLongRevocation) {
  public static final AnswerSpace ENOUGH = new AnswerSpace(Long.MAX_VALUE, true, true);

  public boolean isLimited() {
    return bytes != Long.MAX_VALUE;
  }

  /**
   * Whether a change that alters nothing passes as the repeat of one that took access away. That
   * ends with the room for refusals, so that such changes leave room for real revocations.
   */
  public boolean takesRepeat() {
    return bytes > 0 || takesRefusal;
  }

  /** Throws a {@link Refusal} unless a change with this answer may be saved. From level 7 on. */
  public void check(List<Operation> ops, Result.Accepted answer, boolean takesAway) {
    if (takesAway
        && (takesLongRevocation || answer.resources().size() + answer.notRestored().size() <= 1)) {
      return;
    }
    if (Answers.isLonger(ops, answer, takesAway ? Answers.SHORT_BYTES : bytes)) {
      throw takesAway
          ? Answers.full(", or take access away from one resource at a time")
          : Answers.full("");
    }
  }
}
