package dev.tern.config.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.field.Limits;
import dev.tern.node.FeatureLevel;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameRoomTest {
  /** Brahmi letters with two marks each. */
  private static final String LONG =
      (Character.toString(0x11013) + Character.toString(0x11038).repeat(2)).repeat(120);

  private static final int FIT =
      (Limits.NAME_BYTES_PER_TENANT - "acmenetacmeweb".length())
          / ("acme00000" + LONG).getBytes(UTF_8).length;

  private static String put(int port) {
    return "put port acme/%05d%s {subnet: 'web'}".formatted(port, LONG);
  }

  private static Driver filled(Driver driver) {
    driver.addTenants().accept("patch subnet acme/web {cidr: '10.0.0.0/16'}");
    for (int from = 0; from < FIT; from += 3000) {
      driver.accept(
          IntStream.range(from, Math.min(FIT, from + 3000))
              .mapToObj(NameRoomTest::put)
              .toArray(String[]::new));
    }
    return driver;
  }

  @Test
  void aTenantsNamesAreBoundedTogether() {
    Driver full = filled(new Driver());
    for (Driver member : new Driver[] {full.copy(), full}) {
      member.accept("patch subnet acme/web {cidr: '10.1.0.0/16'}");
      assertThat(member.refuse(put(FIT))).startsWith("413").contains("names in tenant acme");
      member.accept("put network bolt/" + LONG);
      member.accept("delete port acme/00000" + LONG, put(FIT));
      assertThat(member.refuse(put(0))).startsWith("413");
    }
  }

  @Test
  void anOlderLogReplaysAsItDid() {
    assertThat(filled(Driver.atLevel(FeatureLevel.REGION)).accept(put(FIT))).isNotNull();
  }

  @Test
  void aChangeToSeveralTenantsReachesNoMoreThanOneMayHave() {
    Driver full = filled(new Driver());
    full.accept("put network bolt/a" + LONG, "put network bolt/b" + LONG);
    String[] both = {"delete tenant acme {cascade: true}", "delete tenant bolt {cascade: true}"};
    assertThat(full.refuse(both)).startsWith("413").contains("split it");
    full.accept(both[0]);
    full.accept(both[1]);
  }
}
