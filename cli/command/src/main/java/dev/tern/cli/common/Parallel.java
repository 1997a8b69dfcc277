package dev.tern.cli.common;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Makes a few API calls at a time. */
public final class Parallel {
  private static final int CALLS = 16;

  private Parallel() {}

  /** The results in the order of the inputs. The first failure is thrown as it is. */
  public static <T, R> List<R> map(List<T> inputs, Function<T, R> call) {
    return inputs.stream().gather(Gatherers.mapConcurrent(CALLS, call)).toList();
  }
}
