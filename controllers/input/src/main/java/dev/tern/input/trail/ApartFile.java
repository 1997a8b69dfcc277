package dev.tern.input.trail;

import java.io.File;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A file of {@link ApartParts}, with blocks of one tenant.
 *
 * @param shared the number of the file that has the rest of those blocks
 * @param from as in its first block
 */
record ApartFile(Path path, long shared, int owner, long from) {
  private static final Pattern NAME = Pattern.compile("([0-9]{18})-([0-9]{1,10})-([0-9]{1,18})");

  static ApartFile named(Path folder, long shared, int owner, long from) {
    Path path = folder.resolve("%018d-%d-%d".formatted(shared, owner, from));
    return new ApartFile(path, shared, owner, from);
  }

  /** Oldest first. */
  static List<ApartFile> in(Path folder) {
    return Stream.of(Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0]))
        .map(file -> NAME.matcher(file.getName()))
        .filter(Matcher::matches)
        .map(
            name ->
                named(
                    folder,
                    Long.parseLong(name.group(1)),
                    Integer.parseInt(name.group(2)),
                    Long.parseLong(name.group(3))))
        .sorted(Comparator.comparingLong(ApartFile::shared).thenComparingLong(ApartFile::from))
        .toList();
  }
}
