package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Command;
import dev.tern.node.FeatureLevel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharingMacsTest {
  private static final String OWN = "put port acme/%s {subnet: 'web', mac: '%s:0a:00:01:c8'}";
  private static final String PAIR =
      "put port acme/%s {subnet: 'web', allowed_address_pairs: [{ip: '10.0.0.200', mac: '%s:0a:00:01:c9'}]}";

  @ParameterizedTest
  @ValueSource(strings = {"0e:74", "0e:80", "0e:8f"})
  void noPortGetsOneButAnOlderPortKeepsIt(String start) {
    Driver driver = Driver.atLevel(FeatureLevel.GUESTS).addTenants();
    String[] older = {OWN.formatted("a", start), PAIR.formatted("b", start)};
    driver.accept(older);
    driver.apply(new Command.RaiseLevel(FeatureLevel.MENDED));
    driver.accept(older);
    driver.accept("patch port acme/a {enabled: false}", "patch port acme/b {switch: 'hv-1'}");
    driver.accept("delete port acme/a", "delete port acme/b");
    for (String op : older) {
      assertThat(driver.refuse(op)).startsWith("400").contains("kept for shared addresses");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0e:73", "0e:75", "0e:7f", "0e:90", "1e:80"})
  void theirNeighboursAreFree(String start) {
    Driver.withTenants().accept(OWN.formatted("a", start), PAIR.formatted("b", start));
  }
}
