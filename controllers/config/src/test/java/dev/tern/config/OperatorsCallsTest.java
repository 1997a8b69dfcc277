package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.command.Grant;
import dev.tern.config.command.Result;
import dev.tern.config.schema.Access;
import dev.tern.model.Resource;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class OperatorsCallsTest {
  private final Driver driver = Driver.withTenants();
  private int tries;

  /** Each try draws another token, as the API's do. */
  private Command grant(String name) {
    return new Command.GrantToken(
        Access.Role.OPERATOR, name, Caller.Token.of("try " + ++tries), name.hashCode(), tries);
  }

  private Result call(Caller caller, String key, Command command) {
    return driver.apply(driver.machine.levels().fit(new Command.OnBehalf(caller, key, command)));
  }

  private Caller.Token issue(String key, String name) {
    return ((Result.Granted) call(Caller.OPERATOR, key, grant(name))).grant().token();
  }

  @Test
  void aRetryAfterTheRevocationGetsTheRevokedTokenAndMakesNoOther() {
    Caller.Token first = issue("issue", "alice");
    call(Caller.OPERATOR, null, new Command.RevokeToken("", first.id()));
    driver.reload();
    assertThat(issue("issue", "alice")).isEqualTo(first);
    assertThat(driver.machine.grants(Resource.SYSTEM_TENANT)).isEmpty();
    assertThat(driver.machine.accessOf(first)).isNull();
  }

  @Test
  void aKeyIssuesOneTokenAndNoOtherCallersKeyHoldsUpARevocation() {
    Caller.Token alice = issue("key", "alice");
    assertThat(Driver.refused(call(Caller.OPERATOR, "key", grant("bob")))).startsWith("409");
    Caller.Token bob = issue(null, "bob");
    // Whatever keys a token's holder has used, they are not those of whoever revokes it.
    for (Caller.Token token : List.of(alice, bob)) {
      var revoke = new Command.RevokeToken("", token.id());
      Driver.accepted(driver.send(token, "revoke " + token.id(), "put tenant new"));
      // A used key never gets a 200 that revokes nothing.
      assertThat(Driver.refused(call(Caller.OPERATOR, "key", revoke))).startsWith("409");
      assertThat(call(Caller.OPERATOR, "revoke " + token.id(), revoke))
          .isEqualTo(new Result.Done());
    }
    assertThat(driver.machine.grants(Resource.SYSTEM_TENANT)).isEmpty();
  }

  @Test
  void aKeyServesOneRequestOfWhateverSort() {
    driver.accept("delete switch hv-2");
    String alice = issue(null, "alice").id();
    String bob = issue(null, "bob").id();
    List<Function<String, Result>> requests =
        List.of(
            key -> driver.send(Caller.OPERATOR, key, "put tenant new"),
            key -> call(Caller.OPERATOR, key, grant("carol")),
            key -> call(Caller.OPERATOR, key, new Command.RevokeToken("", alice)),
            key -> call(Caller.OPERATOR, key, new Command.RevokeToken("", bob)),
            key -> call(Caller.OPERATOR, key, new Command.Forget("hv-2")));
    for (int used = 0; used < requests.size(); used++) {
      String key = "key " + used;
      Result first = requests.get(used).apply(key);
      assertThat(first).isNotInstanceOf(Result.Refused.class);
      driver.reload();
      for (int other = 0; other < requests.size(); other++) {
        Result again = requests.get(other).apply(key);
        if (other == used) {
          assertThat(again).isEqualTo(first);
        } else {
          assertThat(Driver.refused(again)).startsWith("409").contains("Idempotency-Key");
        }
      }
    }
  }

  @Test
  void aLoggedRevocationWhoseKeyWasApartStillRevokes() {
    var revoke = new Command.RevokeToken("", issue(null, "alice").id());
    Driver.accepted(driver.send(Caller.OPERATOR, "key", "put tenant new"));
    driver.apply(new Command.OnBehalf(Caller.OPERATOR, "key", revoke, true));
    assertThat(driver.machine.grants(Resource.SYSTEM_TENANT)).isEmpty();
  }

  @Test
  void aRetriedRevocationOrForgettingGetsTheFirstAnswer() {
    var revoke = new Command.RevokeToken("", issue(null, "alice").id());
    driver.accept("delete switch hv-2");
    for (int i = 0; i < 2; i++) {
      assertThat(call(Caller.OPERATOR, "revoke", revoke)).isEqualTo(new Result.Done());
      assertThat(call(Caller.OPERATOR, "forget", new Command.Forget("hv-2")))
          .isEqualTo(new Result.Done());
    }
  }

  @Test
  void aRefusedCallStaysRefused() {
    var forget = new Command.Forget("hv-2");
    Result first = call(Caller.OPERATOR, "forget", forget);
    driver.accept("delete switch hv-2");
    assertThat(Driver.refused(call(Caller.OPERATOR, "forget", forget)))
        .isEqualTo(Driver.refused(first));
  }

  @Test
  void aCallThatReachesTheLogAfterItsCallersRevocationDoesNothing() {
    Caller.Token alice = issue(null, "alice");
    Caller.Token bob = issue(null, "bob");
    driver.accept("delete switch hv-2");
    call(bob, null, new Command.RevokeToken("", alice.id()));
    for (Command late :
        List.of(grant("eve"), new Command.RevokeToken("", bob.id()), new Command.Forget("hv-2"))) {
      assertThat(Driver.refused(call(alice, null, late))).startsWith("401");
    }
    assertThat(driver.machine.grants(Resource.SYSTEM_TENANT))
        .extracting(Grant::token)
        .containsExactly(bob);
  }
}
