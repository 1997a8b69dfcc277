package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.node.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Test;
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

  @Test
  void anOperatorsExportBringsItAlongUnlessItStandsForAnAddressThatMayBeShared() {
    String export = "put port acme/a {subnet: 'web', mac: '0e:80:%s', revision: 5}";
    String harmless = export.formatted("5b:1c:33:07");
    assertThat(Driver.atLevel(FeatureLevel.MENDED).addTenants().refuse(harmless)).startsWith("400");
    Driver driver = Driver.withTenants();
    assertThat(driver.refuse(export.formatted("0a:00:00:c8"))).startsWith("400");
    var token = Caller.Token.of("secret");
    driver.apply(new Command.IssueToken("acme", token));
    assertThat(Driver.refused(driver.send(token, null, harmless))).startsWith("400");
    driver.accept(harmless);
    assertThat(driver.field("port acme/a", "mac")).isEqualTo("0e:80:5b:1c:33:07");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0e:73", "0e:75", "0e:7f", "0e:90", "1e:80"})
  void theirNeighboursAreFree(String start) {
    Driver.withTenants().accept(OWN.formatted("a", start), PAIR.formatted("b", start));
  }

  @Test
  void anOlderPortsMacNeverComesToMeetTheSlotThatItStandsFor() {
    Driver driver = Driver.atLevel(FeatureLevel.GUESTS).addTenants();
    driver.accept(
        "put network acme/far",
        "put subnet acme/far {network: 'far', cidr: '10.9.0.0/24'}",
        "put port acme/a {subnet: 'web', mac: '0e:80:0a:00:00:c8'}",
        "put port acme/far {subnet: 'far', mac: '0e:80:0a:00:00:ca'}",
        "put port acme/both {subnet: 'web', switch: 'hv-1', mac: '0e:80:0a:00:00:c9', allowed_address_pairs: [{ip: '10.0.0.201'}, {ip: '10.0.0.202'}]}");
    driver.apply(new Command.RaiseLevel(FeatureLevel.SOUND));
    for (String op :
        List.of(
            "put port acme/b {subnet: 'web', allowed_address_pairs: [{ip: '10.0.0.200'}]}",
            "patch port acme/far {subnet: 'web'}",
            "patch port acme/both {migrating_to: 'hv-2'}")) {
      assertThat(driver.refuse(op)).startsWith("409").contains("needs the MAC 0e:80:");
    }
    driver.accept("patch port acme/both {enabled: false}");
    driver.accept("patch port acme/both {mac: '52:54:00:00:00:01', migrating_to: 'hv-2'}");
  }

  @Test
  void norDoesItsWholeSubnetCarryItThere() {
    Driver driver = Driver.atLevel(FeatureLevel.GUESTS).addTenants();
    driver.accept(
        "put network acme/far",
        "put network acme/empty",
        "put subnet acme/far {network: 'far', cidr: '10.9.0.0/24'}",
        "put port acme/far {subnet: 'far', mac: '0e:80:0a:00:00:c8'}",
        "put port acme/a {subnet: 'web', allowed_address_pairs: [{ip: '10.0.0.200'}]}");
    driver.apply(new Command.RaiseLevel(FeatureLevel.SOUND));
    for (String op :
        List.of(
            "patch subnet acme/web {network: 'far'}",
            "patch subnet acme/far {network: '%s'}"
                .formatted(driver.field("subnet acme/web", "network")))) {
      assertThat(driver.refuse(op)).startsWith("409").contains("needs the MAC 0e:80:");
    }
    driver.accept("patch subnet acme/far {network: 'empty'}");
  }
}
