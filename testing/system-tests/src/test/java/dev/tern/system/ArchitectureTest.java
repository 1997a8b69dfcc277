package dev.tern.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Dependencies point one way, also where Maven's transitive ones would allow more. */
class ArchitectureTest {
  private static final JavaClasses TERN =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.tern");

  /** The modules that each module may use. Only {@code cli} may use them all. */
  private static final Map<String, String> MAY_USE =
      Map.ofEntries(
          entry("node", ""),
          entry("openflow", ""),
          entry("stream", "node"),
          entry("model", "node"),
          entry("consensus", "node"),
          entry("confirm", "node"),
          entry("universal", "node openflow"),
          entry("config", "node model stream confirm"),
          entry("pipeline", "node model openflow universal"),
          // The three layers meet only through the formats above.
          entry("input", "node model stream config consensus confirm pipeline universal openflow"),
          entry("logical", "node model stream pipeline universal openflow"),
          entry("chassis", "node stream confirm universal openflow"),
          entry("daemon", "node input logical chassis"),
          entry("agent", "node openflow universal"),
          // The tools see a cluster only from outside, and the checker has no incremental code.
          entry("client", "node"),
          entry("launcher", "node client"),
          entry("load", "node client"),
          entry("check", "node client load model stream config pipeline universal openflow"),
          entry("bench", "node client launcher load check"));

  /** A module's packages from the bottom up. Its own package is above them all. */
  private static final Map<String, String> PACKAGES =
      Map.of(
          "config", "table field schema store parse numbers command state change",
          "confirm", "log report seats uplink tier",
          "input",
              "clock http history publish trail admission replica health waits rollout duty balance event status api route write",
          "cli", "common file parts change read operate local");

  @Test
  void aPackageUsesOnlyThoseBelowIt() {
    PACKAGES.forEach(
        (module, names) -> {
          String top = "dev.tern." + module;
          List<String> order =
              Stream.concat(
                      Stream.of(names.split(" ")).map(name -> top + "." + name), Stream.of(top))
                  .toList();
          classes()
              .that()
              .resideInAPackage(packageOf(module))
              .should()
              .resideInAnyPackage(order.toArray(String[]::new))
              .check(TERN);
          for (int i = 0; i < order.size() - 1; i++) {
            noClasses()
                .that()
                .resideInAPackage(order.get(i))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(order.subList(i + 1, order.size()).toArray(String[]::new))
                .check(TERN);
          }
        });
  }

  @Test
  void eachModuleUsesOnlyThoseItMay() {
    MAY_USE.forEach(
        (module, allowed) ->
            noClasses()
                .that()
                .resideInAPackage(packageOf(module))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                    modules()
                        .filter(
                            other ->
                                !(" " + module + " " + allowed + " ").contains(" " + other + " "))
                        .map(ArchitectureTest::packageOf)
                        .toArray(String[]::new))
                .check(TERN));
  }

  /** Otherwise a simulation's seed would not fix its run. */
  @Test
  void codeBelowTheLogReachesThreadsTimeAndSocketsOnlyThroughItsHost() {
    noClasses()
        .that()
        .resideInAnyPackage(
            Stream.of("logical", "chassis", "stream", "confirm")
                .map(ArchitectureTest::packageOf)
                .toArray(String[]::new))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Executors.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "io.netty.channel..")
        .check(TERN);
  }

  @Test
  void everyModuleIsListed() {
    classes()
        .should()
        .resideInAnyPackage(modules().map(ArchitectureTest::packageOf).toArray(String[]::new))
        .check(TERN);
  }

  @Test
  void modulesFormNoCycle() {
    slices().matching("dev.tern.(*)..").should().beFreeOfCycles().check(TERN);
  }

  /** So that a name in a search, a stack trace or a page means one class. */
  @Test
  void noTwoClassesShareAName() {
    Map<String, List<String>> byName =
        TERN.stream()
            .filter(type -> type.isTopLevelClass() && !type.getName().endsWith(".package-info"))
            .collect(groupingBy(JavaClass::getSimpleName, mapping(JavaClass::getName, toList())));

    assertThat(byName.values()).isNotEmpty().filteredOn(names -> names.size() > 1).isEmpty();
  }

  private static Stream<String> modules() {
    return Stream.concat(MAY_USE.keySet().stream(), Stream.of("cli"));
  }

  private static String packageOf(String module) {
    return "dev.tern." + module + "..";
  }
}
