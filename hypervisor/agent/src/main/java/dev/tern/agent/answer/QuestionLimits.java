package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.universal.Association;
import dev.tern.universal.Balanced;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/**
 * How often each port or outside address may ask. One that asks more is shut out by a rule for a
 * second or two, so that its packets end in the datapath, and crowd out nobody else's.
 */
final class QuestionLimits {
  /** An asker may be this far ahead of its rate. */
  private static final long BURST_MICROS = 2_000_000;

  /** Past this, the idlest account is closed. */
  private static final int MOST_ACCOUNTS = 16_384;

  /** So many MACs can each ask as often as it may, in the name of one asker. */
  private static final int SENDERS_AT_ONCE = 10;

  private static final class Account {
    long spentUntilMicros = Long.MIN_VALUE;
    long hushedUntil = Long.MIN_VALUE;
  }

  private final Outbox out;

  /** By the packets that it pays for. */
  private final LinkedHashMap<Match, Account> accounts = new LinkedHashMap<>(16, 0.75f, true);

  QuestionLimits(Outbox out) {
    this.out = out;
  }

  /** What strangers can cause has an allowance of its own. */
  boolean admits(PacketIn packet, Question question, long now) {
    Match asker =
        switch (question) {
          case ASSOCIATION -> like(packet, Question.ASKER, Question.CODE, Association.STRANGER);
          case BALANCED -> like(packet, Question.ASKER, Question.CODE, Balanced.BY_AGENT);
          case ORPHAN -> like(packet, Question.ASKER, Question.CODE);
          case QUOTE, FLOODED -> like(packet, Question.ASKER, Question.CODE, Question.NETWORK);
          case SOLICITED -> like(packet, Question.ASKER, Question.CODE, MatchField.IN_PORT.all());
          default ->
              GuestAnswers.concerns(packet, question)
                  ? like(packet, Question.ASKER, Question.CODE, Question.NETWORK)
                  : question == Question.NEIGHBOUR_FOUND
                      ? like(packet, Question.ASKER, Question.CODE)
                      : like(packet, Question.ASKER);
        };
    if (question == Question.NEIGHBOUR_FOUND || question == Question.SOLICITED) {
      // Many senders share that allowance, and no one of them can use it up.
      Match sender = asker.with(MatchField.ETH_SRC, sourceOf(packet));
      return charge(sender, microsOf(question), now)
          && charge(asker, microsOf(question) / SENDERS_AT_ONCE, now);
    }
    return charge(
        asker, question == Question.FLOODED ? microsOfAFlood(packet) : microsOf(question), now);
  }

  /** A port may cause 50,000 copies a second, and send 20 frames however many each makes. */
  private static int microsOfAFlood(PacketIn packet) {
    int copies = ByteBuffer.wrap(Arrays.copyOf(packet.note(), Integer.BYTES)).getInt();
    return Math.clamp(20L * copies, 0, 50_000);
  }

  private static long sourceOf(PacketIn packet) {
    return Headers.mac(Unpooled.wrappedBuffer(packet.frame()), Headers.SOURCE_MAC);
  }

  /** Charges an IP packet to its sender too, who is thus shut out before the asker is. */
  void chargeSender(PacketIn packet, int micros, long now) {
    Match asker = like(packet, Question.ASKER, Question.CODE, Association.CLAIM);
    var _ = charge(asker.and(addressesOf(packet.frame())), micros, now);
  }

  private static Match addressesOf(byte[] bytes) {
    if (Packet6.isIn(bytes)) {
      Packet6 packet = Packet6.in(bytes);
      return Match.ANY
          .with(MatchField.ETH_TYPE, Packet6.ETHER_TYPE)
          .with(MatchField.IPV6_SRC, packet.from().ip(), Bits.ALL)
          .with(MatchField.IPV6_DST, packet.to().ip(), Bits.ALL);
    }
    ByteBuf frame = Unpooled.wrappedBuffer(bytes);
    return Match.ANY
        .with(MatchField.ETH_TYPE, 0x0800)
        .with(MatchField.IP_SRC, frame.getUnsignedInt(Headers.IP_SOURCE))
        .with(MatchField.IP_DST, frame.getUnsignedInt(Headers.IP_DESTINATION));
  }

  private static Match like(PacketIn packet, Slice... in) {
    Match match = Match.ANY;
    for (Slice slice : in) {
      match = match.with(slice, packet.get(slice));
    }
    return match;
  }

  private boolean charge(Match packets, int cost, long now) {
    Account account = accounts.computeIfAbsent(packets, _ -> new Account());
    if (accounts.size() > MOST_ACCOUNTS) {
      accounts.pollFirstEntry();
    }
    long micros = TimeUnit.MILLISECONDS.toMicros(now);
    long until = Math.max(micros, account.spentUntilMicros) + cost;
    if (until - micros <= BURST_MICROS) {
      account.spentUntilMicros = until;
      return true;
    }
    if (now >= account.hushedUntil) {
      account.hushedUntil = now + 1000;
      out.add(
          Rule.of(Question.QUIET, 0, packets, Action.set(Question.HUSHED, 1))
              .encode()
              .expiring(0, 1));
    }
    return false;
  }

  private static int microsOf(Question question) {
    return switch (question) {
      case DHCP, ORPHAN -> 50_000;
      case ANNOUNCED, HOLDS -> 10_000;
      case SOLICITED, NEIGHBOUR_FOUND -> 2_000;
      case ASSOCIATION, QUOTE -> 200;
      case BALANCED -> 100;
      default -> 1_000;
    };
  }
}
