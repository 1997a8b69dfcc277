package dev.tern.cli;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Makes a few API calls at a time. */
final class Parallel {
  private static final int CALLS = 16;

  private Parallel() {}

  /** The results in the order of the inputs. The first failure is thrown as it is. */
  static <T, R> List<R> map(List<T> inputs, Function<T, R> call) {
    return inputs.stream().gather(Gatherers.mapConcurrent(CALLS, call)).toList();
  }
}
