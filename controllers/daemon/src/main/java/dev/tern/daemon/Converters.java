package dev.tern.daemon;

import dev.tern.node.Durations;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.TypeConversionException;

/** How the text of an argument becomes its value, for every command. */
public final class Converters {
  /** Between the items of a list. */
  public static final String COMMA = "\\s*,\\s*";

  private Converters() {}

  static CommandLine addTo(CommandLine tern) {
    return tern.registerConverter(Duration.class, Converters::duration)
        .registerConverter(Path.class, Converters::path)
        .registerConverter(URI.class, Converters::address);
  }

  private static Duration duration(String text) {
    return Durations.parse(text)
        .orElseThrow(() -> notA("a duration such as 250ms, 10s or 5m", text));
  }

  /** An unset shell variable must not stand for the current folder. */
  private static Path path(String text) {
    if (text.isEmpty()) {
      throw notA("the name of a file or folder", text);
    }
    return Path.of(text);
  }

  private static URI address(String text) {
    try {
      return new URI(text.strip().replaceFirst("/$", ""));
    } catch (URISyntaxException _) {
      throw notA("an API address such as https://HOST:8400", text);
    }
  }

  private static TypeConversionException notA(String wanted, String text) {
    return new TypeConversionException("'" + text + "' is not " + wanted);
  }
}
