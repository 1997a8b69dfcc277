package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.node.Member;
import dev.tern.node.map.Layer;
import dev.tern.node.map.ShardMap;
import dev.tern.node.map.ShardNodes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoggedMapTest {
  private static byte[] remap(long number, String host) {
    var map =
        new ShardMap(
            number,
            List.of(
                new ShardMap.Node(new Member("l", host, 10), Layer.LOGICAL, true, false),
                new ShardMap.Node(new Member("c", host, 20, "east"), Layer.CHASSIS, false, true)),
            List.of(new ShardNodes("l", null, null)),
            List.of(new ShardNodes(null, "c", null)),
            List.of("gone"));
    return new Command.Remap(map).encode();
  }

  @Test
  void onlyTheNextMapIsTakenAndItOutlivesASnapshotButNotARestore() throws IOException {
    var machine = new ConfigMachine();
    machine.found(1);
    var before = machine.position();
    var applied = machine.apply(0, List.of(remap(2, "early"), remap(1, "won"), remap(1, "lost")));
    assertThat(applied.results())
        .map(Result.Done.class::isInstance)
        .containsExactly(false, true, false);
    assertThat(machine.position()).isEqualTo(before);

    var image = new ByteArrayOutputStream();
    machine.capture().writeTo(image);
    var loaded = new ConfigMachine();
    loaded.load(new ByteArrayInputStream(image.toByteArray()));
    assertThat(new Command.Remap(loaded.map()).encode()).isEqualTo(remap(1, "won"));
    assertThat(loaded.map().removed()).containsExactly("gone");
    loaded.takeId(2);
    assertThat(loaded.map()).isNull();
  }
}
