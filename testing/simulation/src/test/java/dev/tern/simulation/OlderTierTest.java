package dev.tern.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Group;
import dev.tern.config.parse.OperationParser;
import dev.tern.input.publish.GroupPublisher;
import dev.tern.node.Endpoint;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Loop;
import dev.tern.node.Shard;
import dev.tern.node.Tuning;
import dev.tern.node.sim.SimWorld;
import dev.tern.stream.GroupConsumer;
import dev.tern.stream.Position;
import dev.tern.stream.StreamReceiver;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * An older release would overlook the fields that came later. So a logical controller of it that is
 * left running, or starts again, must get no such record.
 */
class OlderTierTest {
  private static final Endpoint INPUT = new Endpoint("input", 1, false);

  private final SimWorld world = new SimWorld(1);
  private final ConfigMachine machine = new ConfigMachine();
  private final Loop loop = world.host(INPUT.host()).newLoop("input");
  private final GroupPublisher publisher =
      new GroupPublisher(loop, INPUT, Tuning.DEFAULTS, machine, loop, loop, () -> true);

  @Test
  void aLogicalControllerGetsNothingPastItsFeatureLevel() {
    world.allowBadFrames();
    machine.takeId(1);
    publisher.restart();
    var older = new Logical("older", FeatureLevel.OLDEST_PEER);
    var tooOld = new Logical("too-old", FeatureLevel.OLDEST_PEER - 1);
    var newer = new Logical("newer", FeatureLevel.TOP);
    apply(putTenant("a"));
    assertThat(List.of(older.group, newer.group)).containsOnly(1L);
    assertThat(tooOld.group).isZero();

    apply(new Command.RaiseLevel(FeatureLevel.TOP));
    apply(putTenant("b"));
    var restarted = new Logical("restarted", FeatureLevel.OLDEST_PEER);
    apply(putTenant("c"));
    assertThat(newer.group).isEqualTo(3);
    assertThat(older.group).isEqualTo(1);
    assertThat(restarted.group).as("the group that it has loaded").isZero();
  }

  private static Command putTenant(String name) {
    String body =
        "{\"ops\": [{\"op\": \"put\", \"kind\": \"tenant\", \"name\": \"%s\"}]}".formatted(name);
    var ops = OperationParser.change(body.getBytes(UTF_8));
    return new Command.Submit(Caller.OPERATOR, new Change(ops, null));
  }

  private void apply(Command command) {
    Group group = machine.apply(0, List.of(command.encode())).group();
    if (group != null) {
      publisher.publish(group, true);
    }
    world.run(ofSeconds(3));
  }

  private final class Logical implements GroupConsumer {
    private final int version;
    long group;

    Logical(String name, int version) {
      this.version = version;
      Loop own = world.host(name).newLoop("logical");
      new StreamReceiver(own, new Shard(0, 1), List.of(List.of(INPUT)), this, Tuning.DEFAULTS)
          .start();
    }

    @Override
    public int consumedVersion() {
      return version;
    }

    @Override
    public void reset() {}

    @Override
    public void load(List<byte[]> records) {}

    @Override
    public void loaded(Position position) {
      group = position.group();
    }

    @Override
    public void group(Position position, List<byte[]> records) {
      group = position.group();
    }
  }
}
