package dev.tern.config;

import static dev.tern.config.command.Caller.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.change.DryRun;
import dev.tern.config.command.Command;
import dev.tern.config.command.Group;
import dev.tern.config.command.Result;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.View;
import dev.tern.node.FeatureLevel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change does what its caller wrote, and tells all that it did. */
class WhatWasWrittenTest {
  private final Driver driver = Driver.withTenants();

  @BeforeEach
  void addPorts() {
    driver.accept(
        "patch subnet acme/web {cidr: '10.0.1.0/24'}",
        "put port acme/db {subnet: 'web', switch: 'hv-1', ip: '10.0.1.10'}",
        "put port acme/vm {subnet: 'web', switch: 'hv-2', ip: '10.0.1.20'}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGivenAddressWinsInAnyOrder(boolean reversed) {
    List<String> ops =
        List.of(
            "patch port acme/db {ip: '10.7.0.99'}",
            "patch subnet acme/web {gateway_ip: '10.7.0.254'}",
            "patch subnet acme/web {cidr: '10.7.0.0/24'}");
    driver.accept((reversed ? ops.reversed() : ops).toArray(String[]::new));
    assertThat(addresses()).containsExactly("10.7.0.254", "10.7.0.99", "10.7.0.20");
  }

  @Test
  void aGivenAddressThatDoesNotFitIsRefusedAndNotMoved() {
    assertThat(
            driver.refuse(
                "patch port acme/db {ip: '10.0.1.10'}",
                "patch subnet acme/web {cidr: '10.7.0.0/24'}"))
        .contains("10.0.1.10 is outside 10.7.0.0/24");
  }

  @Test
  void anAddressThatStillFitsIsKept() {
    driver.accept("patch subnet acme/web {cidr: '10.0.0.0/23'}");
    assertThat(addresses()).containsExactly("10.0.1.1", "10.0.1.10", "10.0.1.20");
    assertThat(told()).containsExactly("patch subnet acme/web");

    driver.accept("patch port acme/vm {ip: '10.0.0.20'}");
    driver.accept("patch subnet acme/web {cidr: '10.0.1.0/24'}");
    assertThat(addresses()).containsExactly("10.0.1.1", "10.0.1.10", "10.0.1.20");
    assertThat(told()).containsExactly("patch subnet acme/web", "patch port acme/vm");
  }

  @Test
  void anOlderLogStillShiftsEveryAddress() {
    Driver old = Driver.ofRelease020().addTenants();
    old.apply(new Command.RaiseLevel(FeatureLevel.HISTORY));
    old.accept(
        "patch subnet acme/web {cidr: '10.0.1.0/24'}",
        "put port acme/db {subnet: 'web', ip: '10.0.1.10'}");
    old.accept(
        "patch port acme/db {ip: '10.0.1.10'}", "patch subnet acme/web {cidr: '10.0.0.0/23'}");
    assertThat(old.field("port acme/db", "ip")).isEqualTo("10.0.0.10");
    String revision = old.field("port acme/db", "revision");
    old.accept("patch port acme/db");
    assertThat(old.field("port acme/db", "revision")).isNotEqualTo(revision);
  }

  @Test
  void everyResourceThatAChangeAltersIsNamed() {
    String move = "patch subnet acme/web {cidr: '10.7.0.0/24'}";
    assertThat(tried(move).alsoChanged())
        .map(View::toJson)
        .satisfiesExactly(
            db -> assertThat(db).contains("10.7.0.10"), vm -> assertThat(vm).contains("10.7.0.20"));
    driver.accept(move);
    assertThat(told())
        .containsExactly("patch subnet acme/web", "patch port acme/db", "patch port acme/vm");

    driver.accept("delete switch hv-1 {cascade: true}");
    assertThat(told()).containsExactly("delete switch hv-1", "patch port acme/db");
    assertThat(driver.lastGroup.altered().getFirst().revision())
        .isEqualTo(driver.get("port acme/db").path("revision").asLong());

    String delete = "delete tenant bolt {cascade: true}";
    assertThat(tried(delete).alsoDeleted())
        .map(ResourceName::toString)
        .containsExactly("network bolt/net", "subnet bolt/web");
    driver.accept(delete);
    assertThat(told())
        .containsExactly("delete tenant bolt", "delete network bolt/net", "delete subnet bolt/web");
  }

  @Test
  void whatWasReadChangesNothingWhenItIsWrittenBack() {
    List<String> names = List.of("switch hv-1", "tenant acme", "subnet acme/web", "port acme/db");
    List<String> read = names.stream().map(this::asPut).toList();
    Result.Accepted answer = driver.accept(read.toArray(String[]::new));
    assertThat(names.stream().map(this::asPut)).containsExactlyElementsOf(read);
    assertThat(answer.resources().getLast().toJson())
        .isEqualTo(driver.get("port acme/db").toString());
    assertThat(driver.lastGroup.records()).isEmpty();
    assertThat(driver.lastGroup.altered().getFirst().isNothing(read.size())).isTrue();

    driver.accept(read.getLast(), "put network acme/other");
    assertThat(told()).containsExactly("put network acme/other");
  }

  @Test
  void writingBackAStaleReadIsRefusedUnlessItChangesNothing() {
    String read = asPut("port acme/db");
    String edited = read.replace("\"enabled\":true", "\"enabled\":false");
    driver.accept(edited);
    assertThat(driver.refuse(read)).startsWith("412").contains("has changed since it was read");
    driver.accept(edited);
    assertThat(driver.field("port acme/db", "enabled")).isEqualTo("false");
  }

  private DryRun tried(String op) {
    return driver.dryRun(OPERATOR, OperationParser.change(Driver.body(op)));
  }

  private String asPut(String name) {
    return "{\"op\":\"put\"," + driver.get(name).toString().substring(1);
  }

  private List<String> told() {
    Group group = driver.lastGroup;
    return group.altered().getFirst().steps(group.changes().getFirst().ops()).stream()
        .map(step -> step.verb() + " " + step.target())
        .toList();
  }

  private Stream<String> addresses() {
    return Stream.of(
        driver.field("subnet acme/web", "gateway_ip"),
        driver.field("port acme/db", "ip"),
        driver.field("port acme/vm", "ip"));
  }
}
