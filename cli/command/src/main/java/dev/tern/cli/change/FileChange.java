package dev.tern.cli.change;

import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.file.OperationFiles;
import dev.tern.cli.file.YamlValue;
import dev.tern.cli.parts.OwnRevisions;
import dev.tern.cli.parts.PartKey;
import dev.tern.cli.parts.PartNotes;
import dev.tern.cli.parts.Parts;
import dev.tern.cli.parts.StartingQuotas;
import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Avoided;
import dev.tern.daemon.ExitCode;
import dev.tern.node.Json;
import dev.tern.node.http.RepeatedKey;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Sends operations that come from files, and says where in them a refusal has its cause. */
final class FileChange {
  private final OperationFiles manifest;
  private final ChangeOptions change;
  private final OutputOptions output;
  private final TernClient client;

  /** The deletes of a command that prunes, which a repeat works out afresh. */
  record Pruned(String label, List<String> owners, List<ObjectNode> ops) {
    List<String> tenants() {
      return owners.stream().filter(name -> !name.isEmpty()).toList();
    }

    /** What they were chosen by. */
    List<String> scope() {
      return Stream.concat(Stream.of(label), owners.stream()).toList();
    }
  }

  /** The operations of the latest request. */
  private List<ObjectNode> sent = List.of();

  /** Those of the parts that an earlier command saved under the same key. */
  private List<ObjectNode> savedEarlier = List.of();

  /** The key with which this command goes on from an earlier one, until its parts are saved. */
  private @Nullable PartKey resumedAt;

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
              + problem.path("cause").asString("")
              + (refused.status() == 412 && problem.path("field").asString("").equals("revision")
                  ? " (--overwrite leaves all out)"
                  : ""));
      return refused.status() == 400 ? ExitCode.USAGE : ExitCode.FAILED;
    }
  }

  JsonNode send(List<ObjectNode> ops, @Nullable String key) {
    sent = ops;
    return change.submit(client, ops, key);
  }

  /**
   * Sends one change. What it prunes differs once it is saved, so its key then names the files and
   * the scope: if that key is taken, it is by this very command.
   *
   * @param pruned null if the command does not prune
   */
  JsonNode sendWhole(List<ObjectNode> ops, @Nullable Pruned pruned, String key) {
    if (pruned == null) {
      return send(ops, key);
    }
    String files = "/" + PartKey.digest(List.of(ops, pruned.scope()));
    try {
      return send(
          Stream.concat(ops.stream(), pruned.ops.stream()).toList(),
          key.endsWith(files) ? key : key + files);
    } catch (RefusedException refused) {
      if (refused.status() != 409 || !refused.problem().has("group")) {
        throw refused;
      }
      output.warn("this key's change was saved before, so nothing more is applied or pruned");
      return change.savedEarlier(
          client,
          refused.problem().path("group").asLong(),
          ops,
          () -> new EarlierChanges(client, change, output).awaitThoseOf(pruned.owners) == 0);
    }
  }

  /** See {@link EarlierChanges#awaitThoseOf} for the owners. */
  int reportNothing(String verb, List<String> owners) {
    output.print(
        Map.of("resources", List.of()), out -> out.println("There is nothing to " + verb + "."));
    return new EarlierChanges(client, change, output).awaitThoseOf(owners);
  }

  /**
   * Sends one change if the cluster takes that, and else as many as it needs. If one fails, those
   * before it stay saved.
   *
   * @param pruned these come last
   * @return the answers, and none for what an earlier command has saved
   */
  List<JsonNode> sendInParts(List<ObjectNode> ops, @Nullable Pruned pruned, String key) {
    List<ObjectNode> last = pruned == null ? List.of() : pruned.ops;
    Optional<PartKey> resumed = PartKey.parse(key);
    List<ObjectNode> all = Stream.concat(ops.stream(), last.stream()).toList();
    if (resumed.isEmpty() && Parts.fitOneChange(all)) {
      try {
        return List.of(sendWhole(ops, pruned, key));
      } catch (RefusedException refused) {
        if (!advisesSplitting(refused)) {
          throw refused;
        }
      }
    }
    ops.forEach(this::check);
    var parts = new Parts(ops);
    parts.requirePossible();
    PartKey first =
        resumed.orElseGet(() -> PartKey.of(key, parts.ops(), 0, parts.end(0, mostOperations())));
    if (!first.fits(parts.ops())) {
      throw new IllegalArgumentException(
          "the files differ from those whose first parts were saved under this key; apply them without it");
    }
    resumedAt = change.dryRun ? null : resumed.orElse(null);
    savedEarlier = parts.ops().subList(0, first.from());
    if (first.from() > 0) {
      output.warn(
          "the first " + first.from() + " of " + ops.size() + " operations are saved already");
    }
    // Each part of a dry run makes its tenant anew, and so meets no quota.
    var quotas =
        new StartingQuotas(
            change.dryRun ? List.of() : parts.ops(),
            new ResourceFinder(client),
            first.from(),
            resumed.map(PartKey::to).orElse(0));
    List<JsonNode> answers = new ArrayList<>();
    sendEach(
        parts,
        quotas,
        first.from(),
        first.to(),
        (from, to) -> PartKey.of(first.command(), parts.ops(), from, to),
        (from, to) -> PartKey.of(newKey(), parts.ops(), from, to),
        answers);
    BiFunction<Integer, Integer, PartKey> afterAll =
        (_, _) -> PartKey.of(newKey(), parts.ops(), ops.size(), ops.size());
    var rest = new Parts(Stream.concat(quotas.lowering().stream(), last.stream()).toList());
    sendEach(rest, quotas, 0, 0, afterAll, afterAll, answers);
    return answers;
  }

  /**
   * Gives the exit code for what this command did not send, since an earlier one may have.
   *
   * @param others the owners of such work, apart from those of the parts that were saved earlier
   */
  int awaitSavedEarlier(List<String> others) {
    List<String> owners = Stream.concat(others.stream(), ownersOf(savedEarlier).stream()).toList();
    int code = new EarlierChanges(client, change, output).awaitThoseOf(owners);
    return code == 0 ? awaitPortsSavedEarlier() : code;
  }

  int awaitRestated(List<ResourceName> restated) {
    return new EarlierChanges(client, change, output).awaitThoseAround(restated);
  }

  static List<String> ownersOf(List<ObjectNode> ops) {
    return ops.stream().map(op -> ResourceFinder.nameOf(op).owner()).distinct().toList();
  }

  int awaitPortsSavedEarlier() {
    if (change.portsComeUp(client, savedEarlier)) {
      return 0;
    }
    output.warn("not every port of the earlier parts is up");
    return ExitCode.NOT_INSTALLED;
  }

  /** A dry run leaves room for what each part needs. */
  private int mostOperations() {
    return Limits.OPERATIONS_PER_CHANGE / (change.dryRun ? 4 : 1);
  }

  static String newKey() {
    return UUID.randomUUID().toString();
  }

  /**
   * @param to where the first part ends, if it is past {@code from}
   * @param unused gives a key with which a refused part is judged again
   */
  private void sendEach(
      Parts parts,
      StartingQuotas quotas,
      int from,
      int to,
      BiFunction<Integer, Integer, PartKey> keys,
      BiFunction<Integer, Integer, PartKey> unused,
      List<JsonNode> answers) {
    int most = mostOperations();
    var revisions =
        new OwnRevisions(
            parts.ops().subList(change.dryRun ? parts.ops().size() : from, parts.ops().size()),
            new ResourceFinder(client)::saved,
            resumedAt == null ? PartNotes.NONE : PartNotes.leftFor(resumedAt));
    while (from < parts.ops().size()) {
      to = from < to && to <= parts.ops().size() ? to : parts.end(from, most);
      PartKey key = keys.apply(from, to);
      try {
        List<ObjectNode> part =
            quotas.raisedIn(
                change.dryRun
                    ? parts.withWhatItNeeds(from, to)
                    : revisions.followedIn(parts.ops().subList(from, to)));
        int later = change.dryRun ? parts.ops().size() : to;
        answers.add(sendAvoiding(parts, part, later, key.toString()));
        revisions.saved(answers.getLast().path("resources"));
        from = to;
      } catch (RefusedException refused) {
        revisions.refused();
        if (!advisesSplitting(refused) || to <= parts.soonestEnd(from)) {
          PartKey next = unused.apply(from, from);
          leaveNotes(revisions.notes(), from == 0 ? null : next);
          sayStopped(next, null, quotas, answers);
          throw refused;
        }
        most = (to - from) / 2;
        to = from;
      } catch (UnavailableException | IllegalStateException stop) {
        Instant since = stop instanceof UnavailableException gone ? gone.inDoubtSince() : null;
        leaveNotes(revisions.notes(), key);
        sayStopped(key, since, quotas, answers);
        throw stop;
      }
    }
    leaveNotes(PartNotes.NONE, null);
  }

  /**
   * A cluster below level 10 cannot be told of a segment's addresses, and no part can hold any
   * number of them. The order of the parts must then do alone. Neither refusal has used the key.
   */
  private JsonNode sendAvoiding(Parts parts, List<ObjectNode> part, int later, String key) {
    List<ObjectNode> plain = parts.avoidingLater(part, later, false);
    List<ObjectNode> whole;
    try {
      whole = parts.avoidingLater(part, later, true);
    } catch (IllegalStateException _) {
      whole = plain;
    }
    try {
      return send(whole, key);
    } catch (RefusedException refused) {
      if (whole.equals(plain)
          || !refused.problem().path("field").asString("").startsWith(Avoided.MEMBER)) {
        throw refused;
      }
      return send(plain, key);
    }
  }

  /** Takes the place of what an earlier command left. A failure here must not hide the outcome. */
  private void leaveNotes(PartNotes known, @Nullable PartKey next) {
    try {
      if (resumedAt != null) {
        PartNotes.forget(resumedAt);
        resumedAt = null;
      }
      if (next != null && !known.atStart().isEmpty()) {
        known.leaveFor(next);
      }
    } catch (IOException e) {
      output.warn("cannot keep notes for a command that goes on from this one: " + e);
    }
  }

  private void sayStopped(
      PartKey next, @Nullable Instant inDoubtSince, StartingQuotas quotas, List<JsonNode> answers) {
    if (change.dryRun && !answers.isEmpty()) {
      output.warn(
          "this takes several changes, and a dry run checks each with only what it refers to in those before");
    } else if (!change.dryRun && next.from() > 0) {
      answers.forEach(answer -> output.warn(change.outcome(answer)));
      quotas
          .lowering()
          .forEach(
              op ->
                  output.warn(
                      ResourceFinder.nameOf(op)
                          + " may have a higher quota until the rest is saved"));
      output.warn(
          "saved "
              + next.from()
              + " of "
              + manifest.ops().size()
              + " operations; to do the rest, run the command again with --idempotency-key "
              + new RepeatedKey(next.toString(), inDoubtSince));
    }
  }

  /**
   * Other refusals for size are of one list, or of what a tenant would have, and parts would not
   * help.
   */
  private static boolean advisesSplitting(RefusedException refused) {
    return refused.status() == 413
        && refused.problem().path("detail").asString("").contains("; split it");
  }

  /** Finds, as the cluster would, the mistakes that need no state. */
  private void check(ObjectNode op) {
    try {
      OperationParser.operations(Json.MAPPER.createArrayNode().add(op));
    } catch (Refusal refusal) {
      sent = List.of(op);
      throw new RefusedException(refusal.problem().toJson());
    }
  }

  private static String part(JsonNode problem, String name) {
    return problem.has(name) ? problem.get(name).asString() + ": " : "";
  }
}
