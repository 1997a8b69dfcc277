package dev.tern.system.stacks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A backup of release 0.2.0 cannot say who is plugged in at a port's number by now. */
@RealStacks
class RestoredNumbersTest extends OldPorts {
  @RegisterExtension static final Site site = new Site();

  RestoredNumbersTest() {
    super(site);
  }

  @Test
  void aNumberGivesNothingUntilTheOperatorHasLabelledIt() throws IOException {
    moveOntoTheRack(true);
    boot("web-1");
    boot("app-1");
    boot("app-2");
    assertThat(attempt("web-1", "app-2", 1).isNull()).isTrue();

    for (String name : List.of("web-1", "app-2")) {
      label(port(name).get("switch").asString(), name);
    }

    Site.await(
        "both are up",
        () -> Stream.of("web-1", "app-2").allMatch(name -> port(name).get("up").asBoolean()));
    site.forgetCachedVerdicts();
    assertThat(connect("web-1", "app-2").forwards().carries(10_000)).isTrue();
    assertThat(attempt("web-1", "app-1", 1).isNull()).isTrue();
  }
}
