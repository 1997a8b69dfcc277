package dev.tern.cli;

import dev.tern.client.TernClient;
import dev.tern.model.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
final class DeleteCommand implements Callable<Integer> {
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
      description = "Delete what this file or folder puts.")
  List<Path> files = List.of();

  @Option(
      names = "--cascade",
      description = "Also delete all that a tenant owns, or unbind a switch's ports.")
  boolean cascade;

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
    }
  }

  private int deleteListed() throws IOException {
    if (cascade) {
      throw new IllegalArgumentException(
          "--cascade goes with a named tenant or switch, not with -f");
    }
    OperationFiles manifest = OperationFiles.read(files, tenant.name);
    return new FileChange(manifest, change, output).submit(manifest.deletions(), null);
  }
}
