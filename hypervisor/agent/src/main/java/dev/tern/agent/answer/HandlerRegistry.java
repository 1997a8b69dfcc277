package dev.tern.agent.answer;

import dev.tern.agent.ovs.TableWatch;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where each feature registers the questions that it answers, the tables that it reads and its
 * timed work. It lasts for one connection, since the switch may have restarted before the next.
 * Times are in milliseconds.
 */
final class HandlerRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(HandlerRegistry.class);

  interface Timed {
    void tick(long now) throws IOException;
  }

  private record Watched(TableWatch watch, List<ObjLongConsumer<List<EncodedRule>>> listeners) {}

  private record Timer(BooleanSupplier busy, Timed work) {}

  final Outbox out;
  final QuestionLimits allowances;

  private final Map<Question, ObjLongConsumer<PacketIn>> answers = new EnumMap<>(Question.class);
  private final Map<Integer, Watched> tables = new LinkedHashMap<>();
  private final List<ObjLongConsumer<Reply>> overhearers = new ArrayList<>();
  private final List<Timer> timers = new ArrayList<>();

  HandlerRegistry(ByteBuf unsent) {
    out = new Outbox(unsent);
    allowances = new QuestionLimits(out);
  }

  void answers(Question question, ObjLongConsumer<PacketIn> answer) {
    if (answers.put(question, answer) != null) {
      throw new IllegalStateException(question + " has two answers");
    }
  }

  /** Tables are read in the order in which they were first named here. */
  TableWatch reads(int table, ObjLongConsumer<List<EncodedRule>> listener) {
    Watched watched = tables.computeIfAbsent(table, this::watch);
    watched.listeners.add(listener);
    return watched.watch;
  }

  private Watched watch(int table) {
    List<ObjLongConsumer<List<EncodedRule>>> listeners = new ArrayList<>();
    return new Watched(
        new TableWatch(
            out.bytes(), table, (rules, now) -> listeners.forEach(each -> each.accept(rules, now))),
        listeners);
  }

  /** For the replies to a feature's own requests. */
  void overhears(ObjLongConsumer<Reply> listener) {
    overhearers.add(listener);
  }

  /** The work is done a few times a second while any feature is busy. */
  void ticks(BooleanSupplier busy, Timed work) {
    timers.add(new Timer(busy, work));
  }

  Set<Question> questions() {
    return answers.keySet();
  }

  boolean busy() {
    return timers.stream().anyMatch(timer -> timer.busy.getAsBoolean())
        || tables.values().stream().anyMatch(table -> table.watch.busy());
  }

  void tick(long now) throws IOException {
    tables.values().forEach(table -> table.watch.tick());
    for (Timer timer : timers) {
      timer.work.tick(now);
    }
  }

  void handle(Reply reply, long now) {
    switch (reply) {
      case PacketIn packet -> answer(packet, now);
      case Reply.Failure failure when failure.xid() == Outbox.XID ->
          LOG.warn("the switch refuses an answer: {}", failure.error());
      default -> {
        overhearers.forEach(each -> each.accept(reply, now));
        tables.values().forEach(table -> table.watch.handle(reply, now));
      }
    }
  }

  private void answer(PacketIn packet, long now) {
    Question question = Question.in(packet);
    if (question == null
        || packet.frame().length < Headers.IP
        || out.full()
        || !allowances.admits(packet, question, now)) {
      return;
    }
    int unsent = out.bytes().writerIndex();
    try {
      ObjLongConsumer<PacketIn> answer = answers.get(question);
      if (answer != null && Headers.plain(packet.frame())) {
        answer.accept(packet, now);
      }
    } catch (RuntimeException malformed) {
      // A guest made the frame, so whatever is wrong with it costs only its own answer.
      out.bytes().writerIndex(unsent);
      LOG.debug("a frame gets no answer", malformed);
    }
  }
}
