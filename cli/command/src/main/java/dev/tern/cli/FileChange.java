package dev.tern.cli;

import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.config.Limits;
import dev.tern.config.ResourceName;
import dev.tern.daemon.ExitCode;
import dev.tern.model.Kind;
import dev.tern.node.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Sends operations that come from files, and says where in them a refusal has its cause. */
final class FileChange {
  private static final int PART_BYTES = 4 << 20;

  private final OperationFiles manifest;
  private final ChangeOptions change;
  private final OutputOptions output;
  private final TernClient client;

  /** The operations of the latest request. */
  private List<ObjectNode> sent = List.of();

  FileChange(
      OperationFiles manifest, ChangeOptions change, OutputOptions output, TernClient client) {
    this.manifest = manifest;
    this.change = change;
    this.output = output;
    this.client = client;
  }

  /** Runs work that {@link #send}s, and gives its exit code or that of its refusal. */
  int placing(IntSupplier work) {
    try {
      return work.getAsInt();
    } catch (RefusedException refused) {
      JsonNode problem = refused.problem();
      int op = problem.path("op").asInt(-1);
      YamlValue source =
          op < 0 || op >= sent.size()
              ? null
              : manifest.sourceOf(sent.get(op), problem.path("field").asString(""));
      if (source == null && refused.status() == 413) {
        throw new IllegalStateException(
            refused.getMessage() + "; 'tern apply --in-parts' uses several changes", refused);
      }
      if (source == null) {
        throw refused;
      }
      output.print(
          ((ObjectNode) problem).put("file", source.file()).put("line", source.line()), _ -> {});
      output.warn(
          source.place()
              + ": "
              + part(problem, "resource")
              + part(problem, "field")
              + problem.path("cause").asString(""));
      return refused.status() == 400 ? ExitCode.USAGE : ExitCode.FAILED;
    }
  }

  JsonNode send(List<ObjectNode> ops, @Nullable String key) {
    sent = ops;
    return change.submit(client, ops, key);
  }

  int reportNothing(String verb) {
    output.print(
        Map.of("resources", List.of()), out -> out.println("There is nothing to " + verb + "."));
    return 0;
  }

  /**
   * Sends one change if the cluster takes that, and else as many as it needs. If one fails, those
   * before it stay saved.
   */
  @SuppressWarnings("ReferenceEquality")
  List<JsonNode> sendInParts(List<ObjectNode> given, @Nullable String key) {
    List<JsonNode> answers = new ArrayList<>();
    List<ObjectNode> ops = given;
    int most = fitting(ops, 0, Limits.OPERATIONS_PER_CHANGE);
    int from = 0;
    try {
      while (from < ops.size()) {
        ops = ops == given && most < ops.size() ? inOrderOfReference(given) : ops;
        int to = end(ops, from, fitting(ops, from, most));
        boolean whole = to - from == ops.size();
        try {
          answers.add(
              send(
                  withGroupsToCome(ops, from, to),
                  key == null || whole ? key : key + "/" + from + "-" + to));
          from = to;
        } catch (RefusedException refused) {
          if (refused.status() != 413
              || to - from == 1
              || refused.problem().path("type").asString("").endsWith("quota")) {
            throw refused;
          }
          most = (to - from) / 2;
        }
      }
    } finally {
      if (from > 0 && from < ops.size()) {
        output.warn(
            change.dryRun
                ? "this takes several changes, and a dry run checks each without those before it"
                : "saved "
                    + from
                    + " of "
                    + ops.size()
                    + " resources; run the command again to do the rest");
      }
    }
    return answers;
  }

  private static int fitting(List<ObjectNode> ops, int from, int most) {
    int count = 0;
    for (long bytes = 0; count < most && from + count < ops.size() && bytes < PART_BYTES; count++) {
      bytes += Json.MAPPER.writeValueAsBytes(ops.get(from + count)).length;
    }
    return count;
  }

  /** A part ends between two tenants if it can. */
  private static int end(List<ObjectNode> ops, int from, int count) {
    for (int to = from + count; to > from; to--) {
      if (to == ops.size() || !owner(ops.get(to)).equals(owner(ops.get(to - 1)))) {
        return to;
      }
    }
    return from + count;
  }

  private static String owner(JsonNode op) {
    return ResourceFinder.nameOf(op).owner();
  }

  /** A kind refers only to itself and to earlier ones. Deletions come last, and the other way. */
  private static List<ObjectNode> inOrderOfReference(List<ObjectNode> ops) {
    Comparator<JsonNode> order =
        Comparator.comparing(FileChange::owner)
            .thenComparing(op -> ResourceFinder.nameOf(op).kind());
    return Stream.concat(
            ops.stream().filter(op -> !ResourceFinder.is("delete", op)).sorted(order),
            ops.stream().filter(op -> ResourceFinder.is("delete", op)).sorted(order.reversed()))
        .toList();
  }

  /** Security groups may name each other. One that a later part fills is made here, empty. */
  private List<ObjectNode> withGroupsToCome(List<ObjectNode> ops, int from, int to) {
    List<ObjectNode> part = new ArrayList<>(ops.subList(from, to));
    Set<ResourceName> named = new HashSet<>();
    for (ObjectNode op : part) {
      op.findValuesAsString("remote_group")
          .forEach(
              name ->
                  named.add(
                      new ResourceName(Kind.SECURITY_GROUP, op.path("tenant").asString(""), name)));
    }
    List<ObjectNode> later =
        ops.subList(to, ops.size()).stream()
            .filter(op -> ResourceFinder.is("put", op) && named.contains(ResourceFinder.nameOf(op)))
            .toList();
    Set<ResourceName> saved = new ResourceFinder(client).saved(later).keySet();
    for (ObjectNode op : later) {
      if (!saved.contains(ResourceFinder.nameOf(op))) {
        part.add(ResourceFinder.op("put", ResourceFinder.nameOf(op)).put("if_revision", 0));
        op.remove("revision");
      }
    }
    return part;
  }

  private static String part(JsonNode problem, String name) {
    return problem.has(name) ? problem.get(name).asString() + ": " : "";
  }
}
