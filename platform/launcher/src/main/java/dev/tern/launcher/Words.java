package dev.tern.launcher;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;

/** Sets of nodes, put into words. */
public final class Words {
  private static final int MOST_NAMED = 5;

  private Words() {}

  /** A few nodes by name, or many by number. */
  public static String nodes(List<Node> nodes) {
    if (nodes.size() <= MOST_NAMED) {
      return nodes.isEmpty() ? "no node" : nodes.stream().map(Node::name).collect(joining(", "));
    }
    long controllers = nodes.stream().filter(Node::isController).count();
    var parts = new ArrayList<String>();
    if (controllers > 0) {
      parts.add(count(controllers, "controller", "controllers"));
    }
    if (nodes.size() > controllers) {
      parts.add(count(nodes.size() - controllers, "switch", "switches"));
    }
    return String.join(" and ", parts);
  }

  private static String count(long count, String one, String many) {
    return "%,d %s".formatted(count, count == 1 ? one : many);
  }
}
