package dev.tern.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CidrTest {
  @ParameterizedTest
  @CsvSource({
    "10.0.0.5, 10.0.0.5",
    "255.255.255.255, 255.255.255.255",
    "2001:DB8:0:0:0:0:0:1, 2001:db8::1",
    "2001:0db8::0001, 2001:db8::1",
    "2001:db8::0.0.0.1, 2001:db8::1",
    "2001:db8:0:0:1:0:0:1, 2001:db8::1:0:0:1",
    "0:0:0:0:0:0:0:0, ::",
    "::ffff:10.0.0.5, ::ffff:a00:5",
  })
  void everySpellingIsOneValue(String typed, String shown) {
    assertThat(IpAddress.parse(typed)).isEqualTo(IpAddress.parse(shown)).hasToString(shown);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ":",
        "10.0.0",
        "10.0.0.256",
        "010.0.0.5",
        "[::1]",
        "fe80::1%eth0",
        "1::2::3",
        "::10.0.0.05",
        "1:2:3:4:5:6:7",
        "12345::",
        "host"
      })
  void otherTextIsNoAddress(String typed) {
    assertThat(IpAddress.parse(typed)).isNull();
  }

  @Test
  void aRangeHoldsExactlyTheAddressesThatShareItsPrefix() {
    var random = new Random(1);
    for (IpAddress.Family family : IpAddress.Family.values()) {
      for (int prefix = 0; prefix <= family.bits(); prefix++) {
        var number = new BigInteger(family.bits(), random);
        Cidr range = Cidr.around(address(family, number), prefix);
        for (int bit = 0; bit < family.bits(); bit++) {
          assertThat(range.contains(address(family, number.flipBit(bit))))
              .as("%s, bit %d", range, bit)
              .isEqualTo(bit < family.bits() - prefix);
        }
      }
    }
  }

  @Test
  void theFamiliesNeverMeet() {
    Cidr everything = new Cidr(0, 0);
    Cidr everything6 = new Cidr(IpAddress.parse("::"), 0);
    assertThat(everything.overlaps(everything6)).isFalse();
    assertThat(everything.contains(IpAddress.parse("::ffff:10.0.0.5"))).isFalse();
    assertThat(everything6.contains(5)).isFalse();
    assertThatThrownBy(everything6::base).hasMessage(":: is not IPv4");
  }

  private static IpAddress address(IpAddress.Family family, BigInteger number) {
    return new IpAddress(family, number.shiftRight(Long.SIZE).longValue(), number.longValue());
  }
}
