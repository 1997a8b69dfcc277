package dev.tern.cli.change;

import dev.tern.cli.common.KindName;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.common.TenantOption;
import dev.tern.cli.file.OperationFiles;
import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.config.field.ResourceName;
import dev.tern.model.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "delete",
    description = "Delete resources, by name or as listed in files, as one change.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  tern delete port shop/web-1 shop/web-2",
      "  tern delete tenant shop --cascade --wait",
      "  tern delete -f examples/three-tier.yaml"
    })
public final class DeleteCommand implements Callable<Integer> {
  private static final String CASCADE = "\"cascade\": true";

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "KIND",
      completionCandidates = KindName.class,
      description = "${COMPLETION-CANDIDATES}.")
  @Nullable String kindName;

  @Parameters(index = "1..*", paramLabel = "[TENANT/]NAME", description = "The resources.")
  List<String> names = List.of();

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "Delete what this file or folder puts, unless it is gone already.")
  List<Path> files = List.of();

  @Option(
      names = "--cascade",
      description = "Also delete all that a tenant owns, or unbind a switch's ports.")
  boolean cascade;

  @Option(
      names = "--overwrite",
      description =
          "With -f, ignore each 'revision', and so delete what was changed since an export.")
  boolean overwrite;

  @Mixin TenantOption tenant = new TenantOption();
  @Mixin ChangeOptions change = new ChangeOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    if (kindName == null && !files.isEmpty()) {
      return deleteListed();
    }
    if (kindName == null || names.isEmpty() || !files.isEmpty()) {
      throw new IllegalArgumentException("give either a kind and names, or -f FILE");
    }
    Kind kind = KindName.parse(kindName);
    try (TernClient client = change.connect()) {
      List<ObjectNode> ops =
          names.stream()
              .map(name -> new ResourceFinder(client).resolve(kind, name, tenant.name))
              .distinct()
              .map(target -> ResourceFinder.op("delete", target).put("cascade", cascade))
              .toList();
      return change.report(output, ops, change.submit(client, ops));
    } catch (RefusedException refused) {
      // The API's advice is in its own spelling.
      if (refused.problem() instanceof ObjectNode problem
          && problem.path("detail").asString("").contains(CASCADE)) {
        throw new RefusedException(
            problem.put("detail", problem.path("detail").asString().replace(CASCADE, "--cascade")));
      }
      throw refused;
    }
  }

  private int deleteListed() throws IOException {
    if (cascade) {
      throw new IllegalArgumentException(
          "--cascade goes with a named tenant or switch, not with -f");
    }
    OperationFiles manifest = OperationFiles.read(files, tenant.name);
    if (overwrite) {
      manifest.ignoreRevisions();
    }
    List<ObjectNode> ops = manifest.deletions();
    try (TernClient client = change.connect()) {
      var sender = new FileChange(manifest, change, output, client);
      return sender.placing(() -> deleteWhatIsLeft(ops, sender, new ResourceFinder(client)));
    }
  }

  private int deleteWhatIsLeft(List<ObjectNode> ops, FileChange sender, ResourceFinder finder) {
    if (ops.isEmpty()) {
      return sender.reportNothing("delete", List.of());
    }
    try {
      return change.report(output, ops, sender.send(ops, null));
    } catch (RefusedException refused) {
      if (!refused.missing() && refused.status() != 412) {
        throw refused;
      }
      Set<ResourceName> saved = new HashSet<>(finder.saved(ops).keySet());
      List<ObjectNode> left = new ArrayList<>();
      List<ObjectNode> gone = new ArrayList<>();
      ops.forEach(op -> (saved.remove(ResourceFinder.nameOf(op)) ? left : gone).add(op));
      if (gone.isEmpty()) {
        throw refused;
      }
      output.warn(
          "skipped " + gone.size() + " of " + ops.size() + " resources, which are gone already");
      int code = deleteWhatIsLeft(left, sender, finder);
      return code == 0 ? sender.awaitSavedEarlier(FileChange.ownersOf(gone)) : code;
    }
  }
}
