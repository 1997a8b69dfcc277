package dev.tern.agent.answer;

import dev.tern.openflow.PacketIn;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Asks guests whether they hold a shared address, where an announcement may have been missed. A
 * guest never says that it has given one up.
 *
 * <p>The question is an ARP probe, which changes no cache. The rules hand a copy of it back, so
 * older rules, which pass on neither it nor an answer, do not make a guest seem silent.
 */
final class SharedAddressProbes {
  /** What is known of a port's guest. */
  enum Finding {
    NOT_IN_DOUBT,
    OPEN,
    HOLDS,
    SILENT;

    /** In the order of their codes in a claim. */
    static final List<Finding> CODED = List.of(NOT_IN_DOUBT, OPEN, HOLDS, SILENT);
  }

  /** One binding of a port, and one of its addresses. */
  record Subject(long network, long port, long zone, int ip) {}

  private static final class Inquiry {
    int questionsLeft;
    long askedAt;
    boolean answered;
    int unanswered;
    long unansweredSince;
  }

  private static final int REQUEST = 1;

  /** Claims come each second, give or take, and each is an occasion to ask. */
  private static final long GAP_MILLIS = 800;

  private static final long PATIENCE_MILLIS = 1800;

  private final Map<Subject, Inquiry> open = new HashMap<>();

  /** The guest will be asked at least so many more times. */
  void open(Subject subject, int questions, long now) {
    Inquiry inquiry = open.get(subject);
    if (inquiry == null) {
      inquiry = new Inquiry();
      inquiry.askedAt = now - GAP_MILLIS;
      open.put(subject, inquiry);
    }
    inquiry.questionsLeft = Math.max(inquiry.questionsLeft, questions);
  }

  void close(Subject subject) {
    open.remove(subject);
  }

  void closeAll() {
    open.clear();
  }

  Finding finding(Subject subject, long now) {
    Inquiry inquiry = open.get(subject);
    if (inquiry == null) {
      return Finding.NOT_IN_DOUBT;
    }
    if (inquiry.unanswered > 1) {
      return now - inquiry.unansweredSince >= PATIENCE_MILLIS ? Finding.SILENT : Finding.OPEN;
    }
    return inquiry.answered ? Finding.HOLDS : Finding.OPEN;
  }

  /**
   * Asks, if that is due.
   *
   * @param occasion has just come for the port, so its registers lead to that port's guest
   */
  void ask(Subject subject, long fromMac, PacketIn occasion, long now, Outbox out) {
    Inquiry inquiry = open.get(subject);
    if (inquiry == null || now - inquiry.askedAt < GAP_MILLIS) {
      return;
    }
    inquiry.askedAt = now;
    if (inquiry.questionsLeft-- == 0) {
      close(subject);
    } else {
      out.resume(
          occasion, Question.HOLDS, Headers.arpRequest(Headers.BROADCAST, fromMac, 0, subject.ip));
    }
  }

  /** Takes a question's copy, or a guest's answer. Returns whom that has shown to be a holder. */
  Optional<Subject> heard(PacketIn packet, long now) {
    ByteBuf frame = Unpooled.wrappedBuffer(packet.frame());
    boolean copy = frame.getShort(Headers.ARP_OPERATION) == REQUEST;
    var subject =
        new Subject(
            packet.get(Question.NETWORK),
            packet.get(Question.OWNER),
            packet.get(Question.ASKER),
            frame.getInt(copy ? Headers.ARP_TARGET_IP : Headers.ARP_SENDER_IP));
    Inquiry inquiry = open.get(subject);
    if (inquiry == null) {
      return Optional.empty();
    }
    if (!copy) {
      inquiry.answered = true;
      inquiry.unanswered = 0;
    } else if (inquiry.unanswered++ == 0) {
      inquiry.unansweredSince = now;
    }
    return copy ? Optional.empty() : Optional.of(subject);
  }
}
