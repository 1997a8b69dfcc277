package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Command;
import dev.tern.model.LoadBalancer;
import dev.tern.model.LoadBalancer.Member;
import dev.tern.model.Port;
import dev.tern.node.FeatureLevel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class BalancersTest {
  private static final String WEB = "load_balancer acme/web";
  private static final String HTTP = "listeners: [{protocol: 'tcp', port: 80, target_port: 8080}]";

  private final Driver driver = Driver.withWayOut();

  @BeforeEach
  void makeOne() {
    driver.accept(
        "put " + WEB + " {port: 'vip', members: ['a', 'b'], " + HTTP + "}",
        "put port acme/vip {subnet: 'web'}",
        "put port acme/vip2 {subnet: 'web'}",
        "put port acme/a {subnet: 'web', switch: 'hv-1'}",
        "put port acme/b {subnet: 'web', switch: 'hv-2'}",
        "put port acme/c {subnet: 'web', switch: 'hv-2'}");
  }

  private LoadBalancer saved() {
    return (LoadBalancer) driver.saved(WEB);
  }

  private void patch(String fields) {
    driver.accept("patch " + WEB + " {" + fields + "}");
  }

  private List<String> names(String field) {
    return driver.get(WEB).path(field).valueStream().map(JsonNode::asString).toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          port: 'c' | 409 | be bound to a switch
          members: ['vip'] | 400 | own address
          members: ['nobody'] | 404 | there is no port acme/nobody
          remove_members: ['c'] | 404 | c is not a member
          draining_members: ['c'] | 404 | c is not a member
          listeners: [{protocol: 'icmp', port: 1}] | 400 | tcp or udp
          listeners: [{port: 1}] | 400 | is required
          listeners: [{protocol: 'tcp', port: 0}] | 400 | from 1 to 65535
          listeners: [{protocol: 6, port: 1}, {protocol: 'TCP', port: 1, target_port: 2}] | 400 | listeners[1].port
          listeners: [{protocol: 6, port: 1}, {protocol: 6, port: 2, target_port: 1}] | 400 | listeners[1].target_port
          health_check: {path: '/a b'} | 400 | is not a path
          health_check: {path: '/\\r\\nHost:x'} | 400 | is not a path
          health_check: {protocol: 'tcp', path: '/'} | 400 | needs a protocol of http
          health_check: {}, listeners: [{protocol: 'udp', port: 53}] | 400 | health_check.port
          """)
  void refusesAndNamesTheCause(String fields, String status, String cause) {
    assertThat(driver.refuse("patch " + WEB + " {" + fields + "}"))
        .startsWith(status)
        .contains(cause);
  }

  @Test
  void noChangeOfAnotherResourceBreaksIt() {
    driver.accept(
        "put network acme/far",
        "put subnet acme/far {network: 'far', cidr: '10.0.9.0/24'}",
        "put subnet acme/near {network: 'net', cidr: '10.0.8.0/24'}",
        "patch port acme/b {subnet: 'near'}");

    assertThat(driver.refuse("delete port acme/a")).contains("acme/web still refers to it");
    assertThat(driver.refuse("delete port acme/vip")).contains("acme/web still refers to it");
    assertThat(driver.refuse("patch port acme/vip {switch: 'hv-1'}")).startsWith("409");
    assertThat(driver.refuse("patch port acme/a {subnet: 'far'}")).contains("same network");
    assertThat(driver.refuse("patch subnet acme/near {network: 'far'}")).contains("same network");
    driver.accept("delete tenant acme {cascade: true}");
  }

  @Test
  void balancersShareAnAddressOrAMemberButNoNumberOfIt() {
    String other = "put load_balancer acme/other {port: '%s', members: ['%s'], %s}";

    assertThat(driver.refuse(other.formatted("vip", "c", HTTP)))
        .contains("tcp port 80 of this address is taken by load_balancer acme/web");
    assertThat(driver.refuse(other.formatted("vip2", "a", HTTP))).contains("tcp port 8080");
    driver.accept(other.formatted("vip", "a", HTTP.replace("80", "81")));

    // A new balancer, which is built first, takes no place that another keeps.
    driver.accept(
        "put load_balancer acme/third {port: 'vip'}", "patch " + WEB + " {members: ['b']}");
    assertThat(saved().address().place()).isZero();
    assertThat(((LoadBalancer) driver.saved("load_balancer acme/third")).address().place())
        .isEqualTo(2);
  }

  @Test
  void aChangeOfMembersWritesOneRecordAndMovesNoSlot() {
    patch("remove_members: ['a'], add_members: ['c', 'b']");

    assertThat(driver.lastGroup.records()).hasSize(1);
    assertThat(names("members")).containsExactly("b", "c");
    assertThat(saved().members()).map(Member::slot).containsExactly(1, 2);
  }

  @Test
  void aFullBalancerCanReplaceAMemberButNotGrow() {
    for (int i = 2; i < LoadBalancer.SLOTS; i++) {
      driver.accept("put port acme/m" + i + " {subnet: 'web'}");
      patch("add_members: ['m" + i + "']");
    }

    assertThat(driver.refuse("patch " + WEB + " {add_members: ['c']}")).startsWith("413");
    patch("add_members: ['c'], remove_members: ['b']");
    assertThat(saved().members().getLast().slot()).isEqualTo(1);
  }

  @Test
  void itFollowsItsPortsAndKeepsItsRevisionWhileItReadsTheSame() {
    long revision = saved().revision();
    driver.accept("patch subnet acme/web {cidr: '10.7.0.0/24'}");
    driver.accept("patch port acme/a {migrating_to: 'hv-2'}");

    var port = (Port) driver.saved("port acme/a");
    assertThat(saved().members().getFirst().end().ip()).isEqualTo(port.ip());
    assertThat(saved().members().getFirst().seats()).isEqualTo(port.bindings()).hasSize(2);
    assertThat(saved().revision()).isEqualTo(revision);
  }

  @Test
  void aMembersOwnChangeCannotBeSplitAndSoIsNeverTooLarge() {
    driver.apply(new Command.LimitRules(1));

    driver.accept("patch port acme/a {switch: 'hv-2'}");
    patch("add_members: ['c']");
    assertThat(
            driver.refuse("patch port acme/a {switch: null}", "patch port acme/b {switch: null}"))
        .startsWith("413");
  }

  @Test
  void whoIsDown() {
    driver.accept("patch port acme/a {enabled: false}");
    assertThat(names("down_members")).containsExactly("a");
    driver.accept("patch port acme/a {enabled: true}");
    patch("down_members: ['b']");
    assertThat(names("down_members")).isEmpty();

    patch("draining_members: ['b']");
    patch("found_down: []");
    assertThat(names("down_members")).containsExactly("b");
    patch("members: ['a', 'c'], health_check: {}");
    assertThat(names("draining_members")).isEmpty();
    assertThat(names("down_members")).as("until it has passed").containsExactly("c");

    patch("found_down: ['a']");
    driver.accept("put " + WEB + " {port: 'vip', members: ['a', 'c'], " + HTTP + "}");
    assertThat(names("down_members")).containsExactly("a");
  }

  @Test
  void aCheckIsReadBackInOneSpelling() {
    patch("health_check: {path: ' /up?x=1 '}");
    assertThat(driver.get(WEB).get("health_check"))
        .hasToString("{\"protocol\":\"http\",\"path\":\"/up?x=1\"}");
    patch("health_check: {protocol: 'TCP'}");
    assertThat(driver.get(WEB).get("health_check")).hasToString("{\"protocol\":\"tcp\"}");
  }

  @Test
  void itHasAQuotaAndWaitsForItsLevel() {
    String put = "put load_balancer acme/other {port: 'vip2'}";
    driver.accept("patch tenant acme {quota: {load_balancers: 1}}");

    assertThat(driver.refuse(put)).contains("2 load balancers, and its quota is 1");
    assertThat(Driver.atLevel(FeatureLevel.MENDED).addTenants().refuse(put)).contains("level");
  }

  @Test
  void aMembersCheckHasANewRoundEachTimeThatItStartsAfresh() {
    Set<Integer> rounds = new HashSet<>();
    BooleanSupplier isNew = () -> rounds.add(saved().members().getLast().round());
    patch("health_check: {}");
    assertThat(isNew.getAsBoolean()).isTrue();
    patch("found_down: ['b'], draining_members: ['b']");
    assertThat(isNew.getAsBoolean()).isFalse();
    patch("draining_members: []");
    assertThat(isNew.getAsBoolean()).isTrue();
    patch("remove_members: ['b']");
    patch("add_members: ['b']");
    assertThat(isNew.getAsBoolean()).isTrue();
    driver.accept("patch port acme/b {enabled: false}");
    driver.accept("patch port acme/b {enabled: true}");
    assertThat(isNew.getAsBoolean()).isTrue();
  }
}
