package dev.tern.pipeline;

import dev.tern.openflow.Action;
import java.util.List;
import java.util.stream.Stream;

/** Joins actions. */
final class Steps {
  private Steps() {}

  static List<Action> of(List<Action> first, Action... then) {
    return Stream.concat(first.stream(), Stream.of(then)).toList();
  }
}
