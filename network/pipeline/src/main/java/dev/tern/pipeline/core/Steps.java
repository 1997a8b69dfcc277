package dev.tern.pipeline.core;

import dev.tern.openflow.Action;
import dev.tern.openflow.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Joins actions. */
public final class Steps {
  private Steps() {}

  /** The actions, after which these fields are as they were before. */
  public static List<Action> keeping(List<Action> actions, Slice... kept) {
    List<Action> all = new ArrayList<>(actions);
    for (Slice each : kept) {
      all.addFirst(new Action.Push(each));
      all.add(new Action.Pop(each));
    }
    return all;
  }

  public static List<Action> of(List<Action> first, Action... then) {
    return Stream.concat(first.stream(), Stream.of(then)).toList();
  }
}
