package dev.tern.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --tenant} option. */
final class TenantOption {
  @Option(
      names = {"-t", "--tenant"},
      paramLabel = "TENANT",
      defaultValue = "${env:TERN_TENANT}",
      description = "The tenant of resources that name none (default: $TERN_TENANT).")
  @Nullable String name;
}
