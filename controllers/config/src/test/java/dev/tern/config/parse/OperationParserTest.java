package dev.tern.config.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.management.ThreadMXBean;
import dev.tern.config.Driver;
import dev.tern.config.RandomChanges;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.model.Kind;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperationParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {op: 'putt', kind: 'port'}                              | op: "putt" is not known; did you mean "put"?
      {op: 'put', kind: 'vm'}                                 | kind: "vm" is not known; use one of switch, tenant
      {op: 'put', kind: 'port', nmae: 'p'}                    | name: is required; did you misspell it as "nmae"?
      put port p {subnet: 's'}                                | tenant: is required
      put switch a/s                                          | tenant: a switch belongs to no tenant
      put port a/p                                            | (port a/p): subnet: is required
      patch port a/p {subnet: null}                           | subnet: is required
      put port a/p {subnet: 's', swich: 'x'}                  | swich: is not a field here; did you mean "switch"?
      delete port a/p {subnet: 's'}                           | subnet: is not a field here
      delete port a/p {cascade: true}                         | cascade: applies only to the delete of a tenant or a switch
      put network a/..                                        | name: ".." is not a name
      put port a/p {subnet: 'a\\nb'}                          | subnet: "a\\u000ab" is not a name
      patch port a/p {ip: '10.0.0.256'}                       | ip: "10.0.0.256" is not an IPv4 address
      patch port a/p {ip: '10.0.0.010'}                       | ip: "10.0.0.010" is not an IPv4 address
      patch port a/p {ip: 'fd00::1'}                          | ip: "fd00::1" is IPv6, and only IPv4 is supported
      patch port a/p {mac: '01:00:5e:00:00:01'}               | mac: 01:00:5e:00:00:01 is not a unicast MAC
      patch port a/p {mac: '02:74:72:00:00:00'}               | are kept for routers
      patch port a/p {ofport: 1.5}                            | ofport: expected a whole number from 1 to 65000, not 1.5
      patch port a/p {ofport: 65001}                          | ofport: expected a whole number from 1 to 65000
      patch port a/p {filtered: 'no'}                         | filtered: expected true or false, not the text "no"
      patch port a/p {security_groups: ['a', null]}           | security_groups[1]: expected text, not null
      patch port a/p {if_revision: -1}                        | if_revision: expected a whole number from 0 up
      patch subnet a/s {cidr: '10.0.0.1/24'}                  | cidr: 10.0.0.1/24 has host bits set; did you mean 10.0.0.0/24?
      patch port a/p {ip: '64:ff9b::192.0.2.33'}              | is IPv6
      patch switch s {tunnel_ip: '::ffff:192.0.2.33'}         | is IPv6
      patch subnet a/s {dns_servers: ['64:ff9b::192.0.2.33']} | is IPv6
      patch subnet a/s {cidr: '64:ff9b::192.0.2.0/120'}       | is IPv6
      patch subnet a/s {cidr: 'fd00::/64'}                    | is IPv6
      patch subnet a/s {cidr: '10.0.0.0/31'}                  | from /8 to /30
      patch subnet a/s {cidr: '224.0.0.0/24'}                 | is reserved
      patch switch s {address: 'tcp:fd00::1:6653'}            | needs brackets
      patch switch s {address: 'tcp:[10.0.0.1]:6653'}         | is not an IPv6 address
      patch switch s {address: 'tcp:h:70000'}                 | is not tcp:HOST:PORT
      patch switch s {datapath_id: '2a'}                      | is not 16 hex digits
      put security_group a/g {rules: [{}]}                    | rules[0].direction: is required
      put security_group a/g {rules: [{direction: 'egress', port_min: 1}]} | rules[0].port_min: ports need a protocol
      put security_group a/g {rules: [{direction: 'egress', protocol: 'tcp', port_min: 2, port_max: 1}]} | 2 is above port_max
      put security_group a/g {rules: [{direction: 'egress', remote_cidr: '0.0.0.0/0', remote_group: 'g'}]} | not both
      put router a/r {routes: [{destination: '0.0.0.0/0'}]}   | routes[0].nexthop: is required
      put router a/r {routes: [{destination: '1.0.0.0/8', nexthop: '2.0.0.1'}, {destination: '1.0.0.0/8', nexthop: '2.0.0.2'}]} | routes[1].destination: an earlier route
      """)
  void namesTheOperationTheFieldAndTheCause(String op, String expected) {
    assertThat(new Driver().refuse("put tenant a", op)).startsWith("400 ops[1]").contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      ``                                   | expected an object such as
      {"ops": []}                          | at least one operation
      {"opps": []}                         | did you mean "ops"?
      {"ops": [}                           | not valid JSON at line 1
      {"ops": [], "ops": []}               | Duplicate
      {"ops": []} x                        | not valid JSON
      [[[[[[[[[[[[[[[[[[[[]]]]]]]]]]]]]]]]]]]] | nests more than 16
      """)
  void refusesABadBody(String body, String expected) {
    assertThatThrownBy(() -> OperationParser.change(body.getBytes(UTF_8)))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(expected);
  }

  @Test
  void takesOtherSpellingsOfTheSameThing() {
    assertThat(
            OperationParser.change(
                Driver.body(
                    "{op: 'PUT', kind: 'Port', tenant: 'cafe\u0301', name: ' p ', subnet: 's', mac: 'FA-16-3E-00-00-0A', ofport: 7.0, revision: 3.0}")))
        .isEqualTo(
            OperationParser.change(
                Driver.body(
                    "put port caf\u00e9/p {subnet: 's', mac: 'fa:16:3e:00:00:0a', ofport: 7, revision: 3}")));
  }

  @Test
  void refusesTooManyOperations() {
    assertThat(
            new Driver()
                .refuse(
                    Collections.nCopies(Limits.OPERATIONS_PER_CHANGE + 1, "put tenant a")
                        .toArray(String[]::new)))
        .startsWith("413 ops:");
  }

  /** As trees, these 8 MB would take hundreds. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"ops": [{"rules": [ | {},     | {}]}]}    | 413
      {"ops": [{           | "a#":0, | "b":0}]}  | 413
      {"ops": [            | {},     | {}]}      | 400
      {                    | "a#":0, | "b":0}    | 400
      [                    | [],     | []]       | 413
      """)
  void refusesAnOversizedBodyInLittleMemory(String start, String item, String end, int status) {
    var text = new StringBuilder(start);
    for (int i = 0; text.length() < 8_000_000; i++) {
      text.append(item.replace("#", Integer.toString(i)));
    }
    byte[] body = text.append(end).toString().getBytes(UTF_8);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Refusal refusal = catchThrowableOfType(Refusal.class, () -> OperationParser.change(body));
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(40_000_000);
    assertThat(refusal.problem().status()).isEqualTo(status);
  }

  @Test
  void aBodyMayNotNameAnotherResourceThanItsUrl() {
    assertThatThrownBy(
            () ->
                OperationParser.single(
                    Verb.PUT,
                    Kind.NETWORK,
                    "a",
                    "n",
                    OperationParser.read("{\"tenant\": \"b\"}".getBytes(UTF_8))))
        .hasMessageContaining("tenant: the body disagrees");
  }

  @Test
  void damagedBodiesAreRefusedOrAppliedButNeverCrash() {
    RandomChanges changes = new RandomChanges(1, RandomChanges.Shape.SMALL);
    SplittableRandom random = new SplittableRandom(1);
    Driver driver = new Driver();
    int refused = 0;
    for (int i = 0; i < 1_000; i++) {
      Change change = changes.next();
      for (int variant = 0; variant < 10; variant++) {
        byte[] body = change.toJson().getBytes(UTF_8);
        body[random.nextInt(body.length)] =
            random.nextBoolean() ? (byte) random.nextInt(256) : body[random.nextInt(body.length)];
        try {
          driver.machine.dryRun(Caller.OPERATOR, OperationParser.change(body), null);
        } catch (Refusal refusal) {
          refused++;
        }
      }
      driver.submit(Caller.OPERATOR, change);
    }
    assertThat(refused).isBetween(5_000, 9_999);
  }
}
