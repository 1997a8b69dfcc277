package dev.tern.input.route;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tern.input.http.ApiException;
import dev.tern.node.ClusterFile;
import dev.tern.node.Json;
import dev.tern.node.Layers;
import dev.tern.node.map.Attendance;
import dev.tern.node.map.Readiness;
import dev.tern.node.map.ShardMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeEditsTest {
  private static final ClusterFile FILE = Layers.file("a", "ab", "ab");
  private static final ShardMap MAP = ShardMap.of(FILE);
  private static final Attendance HEARD = new Attendance(0, 1, 0, 0, Readiness.COLD, 0);

  private static NodeEdits on(ShardMap map) {
    return new NodeEdits(map, FILE, FILE.inputs());
  }

  private static ShardMap add(ShardMap map, String name, String body) {
    return on(map).add(NodeEdits.parse(name, Json.MAPPER.readTree(body.replace('\'', '"'))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          new       | []                                                 | role must be
          new       | {'role':'input','host':'h','port':9}               | role must be
          new       | {'role':'chassis','host':'h:9','port':9}           | with no port
          new       | {'role':'chassis','host':'h'}                      | port must be
          new       | {'role':'chassis','host':'h','port':2147483647}    | needs a port
          new       | {'role':'chassis','host':'h','port':9,'zome':'a'}  | only a role
          new       | {'role':'chassis','host':'h','port':9,'zone':'A'}  | only in case
          new       | {'role':'chassis','host':'input-0','port':1002}    | would share port
          a b       | {'role':'chassis','host':'h','port':9}             | must be letters
          input-0   | {'role':'chassis','host':'h','port':9}             | two nodes
          logical-0 | {'role':'logical','host':'h','port':9}             | remove it first
          """)
  void aNodeThatCouldNotWorkIsRefusedWithTheCause(String name, String body, String cause) {
    ApiException refusal = catchThrowableOfType(ApiException.class, () -> add(MAP, name, body));
    assertThat(new String(refusal.response().body(), UTF_8)).contains(cause);
  }

  @Test
  void eachEditCanBeRepeatedAndUndone() {
    String body = "{'role':' Chassis','host':'2001:db8::1 ','port':9,'zone':null}";
    ShardMap added = add(MAP, "new", body);
    assertThat(add(added, "new", body)).isEqualTo(added).isNotEqualTo(MAP);
    ShardMap draining = on(added).drain("new", _ -> HEARD);
    assertThat(on(draining).drain("new", _ -> HEARD)).isEqualTo(draining).isNotEqualTo(added);
    assertThat(add(draining, "new", body)).isEqualTo(added);
    assertThat(on(on(added).remove("new")).remove("new"))
        .isEqualTo(
            new ShardMap(MAP.number(), MAP.nodes(), MAP.logical(), MAP.chassis(), List.of("new")));
  }

  /** A node that has never called is silent for 0 s at first. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500, 5000, 30_000})
  void theLastNodeThatRunsIsNotDrainedButALostOneIs(int silentMillis) {
    Attendance dead = silentFor(silentMillis);
    ApiException refusal =
        catchThrowableOfType(
            ApiException.class,
            () -> on(MAP).drain("chassis-0", name -> name.equals("chassis-1") ? dead : HEARD));
    assertThat(new String(refusal.response().body(), UTF_8)).contains("start or add one first");
    assertThat(on(MAP).drain("chassis-1", _ -> silentFor(30_000))).isNotEqualTo(MAP);
  }

  @ParameterizedTest
  @ValueSource(ints = {5000, 30_000})
  void norIsOneThatRestartsBesideADeadOne(int silentMillis) {
    assertThatThrownBy(
            () ->
                on(MAP)
                    .drain(
                        "chassis-0",
                        name -> silentFor(name.equals("chassis-0") ? 2000 : silentMillis)))
        .isInstanceOf(ApiException.class);
  }

  private static Attendance silentFor(int millis) {
    return Attendance.silentFor(MILLISECONDS.toNanos(millis));
  }
}
