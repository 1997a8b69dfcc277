package dev.tern.pipeline.core;

import dev.tern.openflow.Action;
import java.util.List;
import java.util.stream.Stream;

/** Joins actions. */
public final class Steps {
  private Steps() {}

  public static List<Action> of(List<Action> first, Action... then) {
    return Stream.concat(first.stream(), Stream.of(then)).toList();
  }
}
