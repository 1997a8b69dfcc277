package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.universal.Question;
import dev.tern.universal.Quote;
import io.netty.buffer.ByteBuf;

/** Reads the {@link Quote} of an IPv6 error. The rules then judge the error by it. */
final class QuotedPackets {
  private static final int TCP = 6;

  /** What an error costs its sender. */
  private static final int SENDERS_MICROS = 1_000;

  private QuotedPackets() {}

  static void register(HandlerRegistry handlers) {
    handlers.answers(
        Question.QUOTE,
        (asked, now) -> {
          handlers.allowances.chargeSender(asked, SENDERS_MICROS, now);
          Packet6 error = Packet6.in(asked.frame());
          Packet6 quoted = error.quoted();
          if (error.isError() && quoted.offset() == 0) {
            handlers.out.handBack(asked, Question.QUOTE, loading(quoted));
          }
        });
  }

  static Action[] loading(Packet6 quoted) {
    return new Action[] {
      Action.set(Quote.REMOTE_HIGH, quoted.to().ip().high()),
      Action.set(Quote.REMOTE_LOW, quoted.to().ip().low()),
      Action.set(Quote.PROTOCOL, quoted.protocol()),
      Action.set(Quote.OWN_SERVICE, service(quoted, 0)),
      Action.set(Quote.REMOTE_SERVICE, service(quoted, Short.BYTES))
    };
  }

  /** A quoted ICMP message is an answer, and its request has the type before. */
  private static int service(Packet6 quoted, int portAt) {
    ByteBuf header = quoted.payload();
    return switch (quoted.protocol()) {
      case TCP, Packet6.UDP -> header.getUnsignedShort(portAt);
      case Packet6.ICMP -> (header.getUnsignedShort(0) - (1 << Byte.SIZE)) & 0xffff;
      default -> 0;
    };
  }
}
