package dev.tern.launcher;

import dev.tern.node.Disk;
import dev.tern.node.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The launcher's few file operations. */
public final class Folders {
  private Folders() {}

  public static Path create(Path folder) {
    try {
      return Files.createDirectories(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes a folder and all in it, if it exists. Links are not followed. */
  public static void delete(Path folder) {
    if (!Files.exists(folder)) {
      return;
    }
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path each : all.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(each);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces a file in one step, with one that only its owner can read. */
  public static void writePrivate(Path file, String text) {
    try {
      Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".tern", ".tmp");
      // A key that a loss of power empties cannot be made again.
      Disk.sync(Files.writeString(draft, text));
      Disk.rename(draft, file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void writeJson(Path file, Object value) {
    writePrivate(
        file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }

  /** The end of a node's output, for an error message. */
  static String lastWords(Node node) {
    try {
      List<String> lines =
          Files.readAllLines(Path.of(node.output())).stream()
              .filter(line -> !line.startsWith("\tat "))
              .toList();
      return node.output()
          + " ends:\n  "
          + String.join("\n  ", lines.subList(Math.max(0, lines.size() - 8), lines.size()));
    } catch (IOException _) {
      return node.output() + " cannot be read";
    }
  }
}
