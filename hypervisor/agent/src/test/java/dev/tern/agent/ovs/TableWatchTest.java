package dev.tern.agent.ovs;

import static dev.tern.openflow.FlowEvent.Kind.ADDED;
import static dev.tern.openflow.FlowEvent.Kind.PAUSED;
import static dev.tern.openflow.FlowEvent.Kind.REMOVED;
import static dev.tern.openflow.FlowEvent.Kind.RESUMED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.FlowEvent;
import dev.tern.openflow.Reply;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableWatchTest {
  private static final int TABLE = 250;

  private final TableWatch watch = new TableWatch(Unpooled.buffer(), TABLE, (_, _) -> {});

  /** Lists the table, and then tells of these events. */
  private boolean seenAllAfter(boolean more, FlowEvent.Kind... kinds) {
    watch.tick();
    watch.handle(new Reply.Flows(TABLE, List.of(), false), 0);
    List<FlowEvent> events =
        Stream.of(kinds)
            .map(kind -> new FlowEvent(kind, kind == PAUSED || kind == RESUMED ? -1 : TABLE))
            .toList();
    watch.handle(new Reply.Edits(0, events, more), 0);
    return watch.seenAll();
  }

  @Test
  void aDeletionLeavesNoDoubtUnlessAnAdditionMayBeUntold() {
    assertThat(seenAllAfter(false, REMOVED)).isTrue();
    assertThat(seenAllAfter(false, REMOVED, ADDED)).isFalse();
    assertThat(seenAllAfter(true, REMOVED)).as("the rest may never come").isFalse();
    assertThat(seenAllAfter(false, PAUSED, REMOVED)).isFalse();
    assertThat(seenAllAfter(false, RESUMED)).isFalse();
    assertThat(seenAllAfter(false, REMOVED)).isTrue();
  }
}
