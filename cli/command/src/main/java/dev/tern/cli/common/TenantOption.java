package dev.tern.cli.common;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The {@code --tenant} option. */
public final class TenantOption {
  @Option(
      names = {"-t", "--tenant"},
      paramLabel = "TENANT",
      converter = NotEmpty.class,
      defaultValue = "${env:TERN_TENANT}",
      description = "The tenant of resources that name none (default: $TERN_TENANT).")
  public @Nullable String name;

  /** An unset shell variable must not stand for every tenant. */
  static final class NotEmpty implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      String name = ResourceFinder.composed(text);
      if (name.isEmpty()) {
        throw new TypeConversionException("it, or TERN_TENANT, is empty");
      }
      return name;
    }
  }
}
