package dev.tern.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "apply",
    description = {
      "Save the resources in YAML or JSON files, as one change.",
      "All of it is applied or none. Resources may come in any order, and each is a put unless its 'op' says patch or delete."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  tern apply -f examples/three-tier.yaml --wait",
      "  tern apply -f examples/subnet-move.yaml --dry-run",
      "  tern get all -t shop -o yaml | tern apply -f -"
    })
final class ApplyCommand implements Callable<Integer> {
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

  @Mixin TenantOption tenant = new TenantOption();
  @Mixin ChangeOptions change = new ChangeOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    if (key != null && !key.matches("[ -~]+")) {
      // HTTP would carry every other character as '?', so that different keys became one.
      throw new IllegalArgumentException("--idempotency-key is empty, or is not ASCII");
    }
    OperationFiles manifest = OperationFiles.read(files, tenant.name);
    return new FileChange(manifest, change, output).submit(manifest.ops(), key);
  }
}
