package dev.tern.chassis.session;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Loop;
import dev.tern.node.sim.SimWorld;
import dev.tern.openflow.Messages;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyDialsTest {
  private static final Endpoint SWITCH = new Endpoint("switch", 1, false);

  private final SimWorld world = new SimWorld(1);
  private final Loop loop = world.host("chassis").newLoop("driver");
  private final EarlyDials dials = new EarlyDials(loop);
  private final End controller = new End();
  private final List<End> accepted = new ArrayList<>();

  EarlyDialsTest() {
    Loop machine = world.host("switch").newLoop("switch");
    machine.execute(
        () ->
            machine.listen(
                SWITCH,
                Framing.OPENFLOW,
                () -> {
                  accepted.add(new End());
                  return accepted.getLast();
                }));
    world.run(ofMillis(1));
    dials.dial(SWITCH);
    dials.dial(SWITCH);
    world.run(ofMillis(100));
  }

  @Test
  void aSessionGetsTheOneConnectionAndWhatWasSaidOnIt() {
    assertThat(accepted.getFirst().heard).containsExactly("opened");
    connect();
    assertThat(controller.heard).containsExactly("opened", "frame");
    assertThat(accepted).singleElement().matches(end -> end.heard.contains("frame"));
  }

  @Test
  void oneThatNobodyTakesIsClosedAndALaterSessionDialsAnew() {
    world.run(ofSeconds(31));
    assertThat(accepted.getFirst().heard).containsExactly("opened", "closed");
    connect();
    assertThat(controller.heard).containsExactly("opened", "frame");
    assertThat(accepted).hasSize(2);
  }

  private void connect() {
    loop.execute(() -> dials.connect(SWITCH, controller));
    world.run(ofMillis(100));
  }

  private static final class End implements LinkHandler {
    final List<String> heard = new ArrayList<>();

    @Override
    public void opened(Link link) {
      heard.add("opened");
      link.send(Messages.hello(link.buffer(16)));
    }

    @Override
    public void frame(ByteBuf frame) {
      heard.add("frame");
    }

    @Override
    public void closed(String reason) {
      heard.add("closed");
    }
  }
}
