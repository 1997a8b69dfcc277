package dev.tern.config.field;

import dev.tern.config.field.Problem.Code;
import org.jspecify.annotations.Nullable;

/** Carries a {@link Problem} outwards, gaining its field and operation on the way. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Problem problem;

  public Refusal(Code code, String reason) {
    this(new Problem(code, reason, Problem.NO_OP, null, null));
  }

  public Refusal(Problem problem) {
    super(null, null, false, false);
    this.problem = problem;
  }

  public static Refusal invalid(String reason) {
    return new Refusal(Code.INVALID, reason);
  }

  public static Refusal missing(ResourceName name) {
    return new Refusal(
        new Problem(Code.NOT_FOUND, "there is no " + name, Problem.NO_OP, null, null, name));
  }

  public Problem problem() {
    return problem;
  }

  @Override
  public String getMessage() {
    return problem.detail();
  }

  public Refusal in(Field<?> field) {
    return in(field.name());
  }

  /** Puts a field's name, or a list index such as {@code [2]}, in front of the path so far. */
  public Refusal in(String step) {
    String rest = problem.field();
    String path = rest == null ? step : rest.startsWith("[") ? step + rest : step + "." + rest;
    return new Refusal(problem.placed(problem.op(), problem.subject(), path));
  }

  /** See {@link Problem#awaited}. */
  public Refusal awaiting(int switchKey) {
    return new Refusal(problem.awaiting(switchKey));
  }

  /** Names the operation, unless one is named already. */
  public Refusal at(int op, @Nullable ResourceName subject) {
    return problem.op() != Problem.NO_OP
        ? this
        : new Refusal(
            problem.placed(op, subject == null ? null : subject.toString(), problem.field()));
  }
}
