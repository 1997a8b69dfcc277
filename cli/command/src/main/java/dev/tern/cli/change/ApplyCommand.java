package dev.tern.cli.change;

import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.Parallel;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.common.TenantOption;
import dev.tern.cli.file.OperationFiles;
import dev.tern.client.TernClient;
import dev.tern.config.field.ResourceName;
import dev.tern.model.Kind;
import dev.tern.node.http.RepeatedKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "apply",
    description = {
      "Save the resources in YAML or JSON files, as one change.",
      "All of it is applied or none, unless it is too large for one change. An export then goes in parts, as does any file with --in-parts, and the parts before a failed one stay saved.",
      "Resources may come in any order, and each is a put unless its 'op' says patch or delete."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  tern apply -f examples/three-tier.yaml --wait",
      "  tern apply -f examples/subnet-move.yaml --dry-run",
      "  tern apply -f shop/ --prune owner=git --diff",
      "  tern get all -t shop -o yaml | tern apply -f -"
    })
public final class ApplyCommand implements Callable<Integer> {
  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      required = true,
      arity = "1..*",
      description = "A file, a folder of .yaml, .yml and .json files, or - for standard input.")
  List<Path> files = List.of();

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Repeat an earlier command's key to get its answer, without applying twice.")
  @Nullable String key;

  @Option(names = "--diff", description = "Show each field that would change, and save nothing.")
  boolean diff;

  @Option(
      names = "--prune",
      paramLabel = "KEY[=VALUE]",
      description =
          "Also delete what has this label in the files' tenants, and is not in the files.")
  @Nullable String prune;

  @Option(
      names = "--in-parts",
      description =
          "Use several changes if one would be too large. An export needs no such option.")
  boolean inParts;

  @Option(
      names = "--overwrite",
      description = "Ignore each 'revision', and so undo what was changed since an export.")
  boolean overwrite;

  @Spec CommandSpec command;
  @Mixin TenantOption tenant = new TenantOption();
  @Mixin ChangeOptions change = new ChangeOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    ChangeOptions.checkKey(key);
    OperationFiles manifest = OperationFiles.read(files, tenant.name);
    if (prune != null) {
      OperationFiles.requireNoneSkipped(files);
      manifest.requireNoneBlank();
    }
    change.dryRun |= diff;
    change.asksByName(manifest.ops());
    inParts |= manifest.isExport();
    if (overwrite) {
      manifest.ignoreRevisions();
    }
    try (TernClient client = change.connect()) {
      if (key != null && !change.dryRun) {
        client.repeats(key);
      }
      var sender = new FileChange(manifest, change, output, client);
      return sender.placing(() -> apply(manifest, sender, new ResourceFinder(client)));
    }
  }

  private int apply(OperationFiles manifest, FileChange sender, ResourceFinder finder) {
    FileChange.Pruned pruned =
        prune == null
            ? null
            : new FileChange.Pruned(
                prune, owners(manifest), unlisted(manifest, finder.where("label", prune)));
    List<ObjectNode> ops = new ArrayList<>(manifest.ops());
    ops.addAll(pruned == null ? List.of() : pruned.ops());
    if (ops.isEmpty()) {
      return sender.reportNothing("apply", owners(manifest));
    }
    List<ResourceName> restated =
        change.waits() && !change.dryRun && pruned == null
            ? Restated.among(ops, finder)
            : List.of();
    String given = key == null ? FileChange.newKey() : RepeatedKey.parse(key).key();
    List<JsonNode> answers =
        inParts
            ? sender.sendInParts(manifest.ops(), pruned, given)
            : List.of(sender.sendWhole(manifest.ops(), pruned, given));
    if (answers.isEmpty()) {
      int code = sender.reportNothing("apply", owners(manifest));
      return code == 0 ? sender.awaitPortsSavedEarlier() : code;
    }
    if (!diff) {
      boolean sent = answers.getFirst().has("resources");
      int code = change.report(output, sent ? ops : List.of(), answers);
      code = code == 0 ? sender.awaitRestated(restated) : code;
      return code == 0
          ? sender.awaitSavedEarlier(pruned == null ? List.of() : pruned.tenants())
          : code;
    }
    List<Diff> diffs = Diff.of(finder, ops, answers);
    output.print(
        Map.of("diff", diffs),
        out -> {
          diffs.forEach(each -> each.print(out));
          out.println(diffs.isEmpty() ? "Nothing would change." : change.outcome(answers));
        });
    return 0;
  }

  /** The tenants that the command names, with "" if it names something that belongs to none. */
  private List<String> owners(OperationFiles manifest) {
    boolean typed = command.commandLine().getParseResult().hasMatchedOption("--tenant");
    return Stream.of(
            FileChange.ownersOf(manifest.ops()).stream(),
            manifest.tenants().stream(),
            Stream.ofNullable(typed ? tenant.name : null))
        .flatMap(names -> names)
        .distinct()
        .sorted()
        .toList();
  }

  /** A delete for each selected resource that the operations do not name. */
  private List<ObjectNode> unlisted(OperationFiles manifest, ResourceFinder selected) {
    Set<ResourceName> listed =
        manifest.ops().stream().map(ResourceFinder::nameOf).collect(Collectors.toSet());
    List<String> tenants = owners(manifest).stream().filter(name -> !name.isEmpty()).toList();
    if (tenants.isEmpty()) {
      throw new IllegalArgumentException("--prune needs a tenant, in the files or with --tenant");
    }
    return Parallel.map(
            tenants,
            owner ->
                Stream.of(Kind.values())
                    .filter(Kind::inTenant)
                    .flatMap(
                        kind -> ResourceFinder.ifThere(() -> selected.list(kind, owner)).stream())
                    .toList())
        .stream()
        .flatMap(List::stream)
        .filter(resource -> !listed.contains(ResourceFinder.nameOf(resource)))
        .map(
            resource ->
                ResourceFinder.op("delete", ResourceFinder.nameOf(resource))
                    .put("if_revision", resource.path("revision").asLong()))
        .toList();
  }
}
