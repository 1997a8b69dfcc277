package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.ovs.RestartNotes;
import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Match;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.NameNotes;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrefixAnnouncerTest {
  private static final long MAC = 0x0a74_0a00_000aL;

  @TempDir Path folder;
  private final ByteBuf out = Unpooled.buffer();
  private HandlerRegistry handlers;
  private long now;

  @BeforeEach
  void startAgent() {
    handlers = new HandlerRegistry(out);
    var _ = new PrefixAnnouncer(handlers, new RestartNotes(folder.resolve("prefixes")), _ -> true);
  }

  @Test
  void aPrefixsAddressesAreAnnouncedWhenItComesAndWhenItsMacChanges() throws IOException {
    prefixHas(MAC);
    assertThat(announces(9, MAC)).isTrue();
    assertThat(announces(10, MAC)).as("a port that comes a little later").isTrue();
    prefixHas(MAC);
    assertThat(announces(9, MAC)).as("nothing has changed").isFalse();
    prefixHas(MAC + 1);
    assertThat(announces(9, MAC + 1)).isTrue();
  }

  @Test
  void aNewAgentAnnouncesOnlyWhatHasChangedMeanwhile() throws IOException {
    prefixHas(MAC);
    startAgent();
    prefixHas(MAC);
    assertThat(announces(9, MAC)).isFalse();
    startAgent();
    prefixHas(MAC + 1);
    assertThat(announces(9, MAC + 1)).isTrue();
  }

  @Test
  void itStopsReadingWithinAMinute() throws IOException {
    prefixHas(MAC);
    for (; now < 60_000; now += 250) {
      handlers.tick(now);
    }
    assertThat(handlers.busy()).isFalse();
  }

  private void prefixHas(long mac) {
    Match prefix = Match.ANY.with(InterfaceMap.MARK, 1).with(Question.HOP6_HIGH, 7);
    Action note = Action.Note.of(new byte[16]);
    Rule rule = Rule.of(Question.PREFIXES, 0, prefix, Action.set(Question.MAC, mac), note);
    handlers.handle(new Reply.Flows(Question.PREFIXES, List.of(rule.encode()), false), now);
  }

  /** For two seconds, the switch lists this address whenever it is asked anything. */
  private boolean announces(long low, long mac) throws IOException {
    Match address = Match.ANY.with(NameNotes.HIGH, 7).with(NameNotes.LOW, low);
    var listed = List.of(Rule.of(NameNotes.ALIASES, 0, address).encode());
    out.clear();
    for (long end = now + 2000; now < end; now += 250) {
      handlers.tick(now);
      if (out.isReadable()) {
        handlers.handle(new Reply.Flows(PrefixAnnouncer.XID, listed, false), now);
      }
    }
    return ByteBufUtil.hexDump(out)
        .contains(ByteBufUtil.hexDump(Discovery.announce(new Bits(7, low), mac)));
  }
}
