package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Result;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs a machine in a JVM of its own, which has little memory. */
class SmallHeapTest {
  @Test
  void keptAnswersAreRefusedBeforeTheyFillIt() throws IOException {
    assertThat(SmallHeap.run("48m", Child.class)).contains("refused: 429");
  }

  @Test
  void theDraftsOfManyPortsShareTheirGroupsLongNames() throws IOException {
    assertThat(SmallHeap.run("64m", LongNames.class)).contains("moved");
  }

  static final class LongNames {
    private LongNames() {}

    public static void main(String[] args) {
      Driver driver = Driver.withTenants();
      driver.accept("patch subnet acme/web {cidr: '10.0.0.0/16'}");
      List<String> names =
          IntStream.range(0, 16).mapToObj(i -> "\ud801\udc28".repeat(120) + i).toList();
      names.forEach(name -> driver.accept("put security_group acme/" + name));
      for (int i = 0; i < 8000; i++) {
        driver.accept(
            "put port acme/p%d {subnet: 'web', security_groups: ['%s']}"
                .formatted(i, String.join("','", names)));
      }
      driver.accept("patch subnet acme/web {cidr: '10.1.0.0/16'}", "put network acme/other");
      System.out.println("moved");
    }
  }

  /** Repeats a write with a long answer, each time under a new key, until one is refused. */
  static final class Child {
    private Child() {}

    public static void main(String[] args) {
      Driver driver = Driver.withTenants();
      long heap = Runtime.getRuntime().maxMemory();
      driver.apply(
          Objects.requireNonNull(driver.machine.answerRooms().due("a", heap, List.of("a"))));
      String rule = "{direction: 'ingress', remote_group: '" + "g".repeat(128) + "'}";
      driver.accept(
          "put security_group acme/" + "g".repeat(128),
          "put security_group acme/wide {rules: [" + (rule + ",").repeat(999) + rule + "]}");
      Result last;
      int tries = 0;
      do {
        last = driver.send(Caller.OPERATOR, "k" + tries++, "patch security_group acme/wide");
      } while (last instanceof Result.Accepted);
      System.out.println("refused: " + Driver.refused(last));
    }
  }
}
