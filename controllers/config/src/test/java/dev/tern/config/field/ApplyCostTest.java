package dev.tern.config.field;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.SecurityGroupSchema;
import dev.tern.config.schema.View;
import dev.tern.model.Kind;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that once cost the apply thread far more than ordinary ones of their size. */
class ApplyCostTest {
  private static Command change(String key, String... ops) {
    return new Command.Submit(
        Caller.OPERATOR, new Change(OperationParser.change(Driver.body(ops)), key));
  }

  @Test
  void theMachineLooksForNoSuggestion() {
    Driver driver = Driver.withTenants();
    var refused = (Result.Refused) driver.apply(change("k", "delete network acme/nett"));
    assertThat(refused.problem().reason()).isEqualTo("there is no network acme/nett");
    assertThat(refused.problem().missing())
        .isEqualTo(new ResourceName(Kind.NETWORK, "acme", "nett"));
  }

  @Test
  void besideMembersOfRelease020ItStillStoresTheirAnswer() {
    Driver driver = Driver.ofRelease020().addTenants();
    Command change = change("k", "delete network acme/nett");
    Result first = driver.apply(change);
    assertThat(Driver.refused(first)).endsWith("did you mean \"net\"?");
    driver.accept("put network acme/nett");
    assertThat(driver.apply(change)).isEqualTo(first);
  }

  @Test
  void longListsStayPackedInChangesAndAnswers() {
    Driver driver = Driver.withTenants();
    String rules =
        IntStream.range(0, 100)
            .mapToObj(i -> "{direction: 'egress', protocol: 'udp', port_min: " + i + "}")
            .collect(Collectors.joining(","));
    var put = (Command.Submit) change(null, "put security_group acme/g {rules: [" + rules + "]}");
    var decoded = (Command.Submit) Command.decode(put.encode());
    assertThat(decoded).isEqualTo(put);
    driver.apply(put);
    Command patch = change("k", "patch security_group acme/g");
    View first = Driver.accepted(driver.apply(patch)).resources().getFirst();
    View again = Driver.accepted(driver.apply(patch)).resources().getFirst();
    View read = driver.machine.get(Caller.OPERATOR, first.id());
    assertThat(List.of(first.toJson(), again.toJson())).containsOnly(read.toJson());
    assertThat(List.of(first.fields(), again.fields(), decoded.change().ops().getFirst().fields()))
        .allSatisfy(
            fields ->
                assertThat(fields.get(SecurityGroupSchema.RULES)).isInstanceOf(PackedList.class));
  }

  @Test
  void namesWithOneHashCostAboutWhatOthersDo() {
    IntFunction<String> bits = i -> Integer.toBinaryString(i | 1 << 14).substring(1);
    long plain = cpuNanos(i -> bits.apply(i).replace("0", "Aa").replace("1", "Cc"));
    long colliding = cpuNanos(i -> bits.apply(i).replace("0", "Aa").replace("1", "BB"));
    assertThat(colliding).isLessThan(5 * plain);
  }

  private static long cpuNanos(IntFunction<String> name) {
    Driver driver = Driver.withTenants();
    String[] ops =
        IntStream.range(0, 1 << 14)
            .mapToObj(i -> "put port acme/" + name.apply(i) + " {subnet: 'web'}")
            .toArray(String[]::new);
    driver.accept("patch subnet acme/web {cidr: '10.0.0.0/16'}");
    List<byte[]> entry = List.of(change("k", ops).encode());
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Driver.accepted(driver.machine.apply(0, entry).results().getFirst());
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }
}
