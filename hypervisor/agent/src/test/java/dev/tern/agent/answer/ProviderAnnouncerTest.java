package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import dev.tern.universal.SettledPort;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProviderAnnouncerTest {
  private static final long UPLINK = Seat.mark("uplink/rack");
  private static final long GUEST = Seat.mark("guest");

  private static List<EncodedRule> mapWithGuestAt(int number) {
    return Stream.of(new InterfaceMap.Entry(1, UPLINK, 1), new InterfaceMap.Entry(number, GUEST, 2))
        .flatMap(entry -> entry.rules().stream())
        .toList();
  }

  @Test
  void aPortThatWasUpBeforeTheAgentStartedIsAnnouncedOnlyOnceItIsPluggedInAgain() {
    var out = new Outbox(Unpooled.buffer());
    var announcer = new ProviderAnnouncer(out);
    Match own = Match.ANY.with(InterfaceMap.MARK, UPLINK).with(MatchField.ETH_DST, 2);
    Rule port =
        Rule.of(Question.FROM_SEGMENT, 0, own, SettledPort.note(GUEST, Discovery.UNSPECIFIED));
    announcer.mapHas(mapWithGuestAt(2), 0);
    announcer.portsHave(List.of(port.encode()), 0);
    assertThat(out.bytes().isReadable()).isFalse();
    announcer.mapHas(mapWithGuestAt(3), 0);
    assertThat(out.bytes().isReadable()).isTrue();
  }
}
