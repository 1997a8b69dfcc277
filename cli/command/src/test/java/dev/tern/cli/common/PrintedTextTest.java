package dev.tern.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.Tern;
import dev.tern.cli.file.OperationFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever text {@code get} prints, {@code apply} reads back as it was. */
class PrintedTextTest {
  /** These may mean something to a parser when they stand alone, or first, or last. */
  private static final List<String> MARKED =
      IntStream.concat(
              IntStream.range(0, 0x100), IntStream.of(0x2028, 0x2029, 0xFEFF, 0xFFFE, 0xFFFF))
          .mapToObj(Character::toString)
          .flatMap(
              one ->
                  Stream.of(one, one + "a", "a" + one, "a " + one + " a", "a\n" + one, one + "\na"))
          .toList();

  @ParameterizedTest
  @EnumSource(names = {"JSON", "YAML"})
  void holdsForAllOfUnicode(OutputOptions.Format format, @TempDir Path dir) throws IOException {
    List<String> texts = new ArrayList<>(MARKED);
    texts.addAll(List.of("null", "~", "true", "no", "007", "1e3", "---", "<<", "a ".repeat(127)));
    IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
        .filter(point -> Character.getType(point) != Character.SURROGATE)
        .mapToObj(Character::toString)
        .gather(Gatherers.windowFixed(255))
        .forEach(some -> texts.add(String.join("", some)));
    var printed = new StringWriter();
    var output = new OutputOptions();
    output.command = Tern.commandLine().setOut(new PrintWriter(printed)).getCommandSpec();
    output.format = format;
    output.print(
        Map.of(
            "items",
            IntStream.range(0, texts.size())
                .mapToObj(
                    i -> Map.of("kind", "tenant", "name", "t" + i, "description", texts.get(i)))
                .toList()),
        _ -> {});

    Path file = Files.writeString(dir.resolve("export." + format), printed.toString());
    var read = OperationFiles.read(List.of(file), null).ops();
    assertThat(read).hasSameSizeAs(texts);
    assertThat(
            IntStream.range(0, texts.size())
                .filter(i -> !texts.get(i).equals(read.get(i).path("description").asString(null)))
                .mapToObj(
                    i ->
                        texts.get(i).codePoints().limit(5).mapToObj(Integer::toHexString).toList()))
        .isEmpty();
  }
}
