package dev.tern.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class ReferencePageTest {
  @Test
  void listsEveryTableAndRegisterAsDeclared() throws IOException {
    String page =
        Files.readString(Path.of(System.getProperty("tern.root"), "network/pipeline/README.md"));
    for (Table table : Table.values()) {
      assertThat(page).contains("| %d | `%s` | %s |".formatted(table.id(), table, table.purpose()));
    }
    for (Register register : Register.values()) {
      assertThat(page)
          .contains(
              "| `%s` | `%s` | %s |"
                  .formatted(register, spell(register.slice()), register.meaning()));
    }
    assertThat(page)
        .contains("| " + BaseRules.forFeatures(0).size() + " base rules |")
        .contains(Pipeline.BASE.size() + " with all |");
  }

  private static String spell(Slice slice) {
    String field = slice.field().name().toLowerCase(Locale.ROOT);
    return slice.equals(slice.field().all())
        ? field
        : "%s[%d..%d]".formatted(field, slice.offset(), slice.offset() + slice.bits() - 1);
  }
}
