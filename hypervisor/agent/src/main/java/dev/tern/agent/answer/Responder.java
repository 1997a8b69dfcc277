package dev.tern.agent.answer;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.node.Pause;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Messages;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.Lease;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that answers what rules ask the agent. It has a connection of its own, so no flood of
 * packets can hold up the map of interfaces.
 */
public final class Responder implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Responder.class);
  private static final long BUSY_MILLIS = 250;
  private static final long IDLE_MILLIS = 60_000;

  private final LocalSwitch ovs;

  public Responder(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  @Override
  public void run() {
    while (true) {
      try (SwitchLink link = ovs.openFlow()) {
        new Session(link.out()).serve(link);
      } catch (IOException _) {
        Pause.sleep(Duration.ofMillis(100));
      }
    }
  }

  /** All that is known ends with the connection, since the switch may have restarted. */
  static final class Session {
    private final Outbox out;
    private final Allowances allowances;
    private final OutsideAddresses addresses;
    private final NextHops neighbours;

    Session(ByteBuf unsent) {
      out = new Outbox(unsent);
      allowances = new Allowances(out);
      addresses = new OutsideAddresses(unsent, out);
      neighbours = new NextHops(out, addresses);
    }

    void serve(SwitchLink link) throws IOException {
      PacketIn.subscribe(link.out(), Outbox.XID, Question.AGENT);
      // What an earlier agent learned may have changed unheard since.
      Messages.dumpFlows(link.out(), Outbox.XID, Question.NEIGHBOURS);
      Messages.dumpFlows(link.out(), Outbox.XID, Question.STANDBY);
      long tickedAt = 0;
      while (true) {
        Reply reply =
            link.receive(addresses.busy() || neighbours.busy() ? BUSY_MILLIS : IDLE_MILLIS);
        long now = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        switch (reply) {
          case PacketIn packet -> answer(packet, now);
          case Reply.Flows part when part.xid() == Outbox.XID -> part.rules().forEach(out::remove);
          case Reply.Failure failure when failure.xid() == Outbox.XID ->
              LOG.warn("the switch refuses an answer: {}", failure.error());
          case null -> {}
          default -> addresses.handle(reply, now);
        }
        if (Math.abs(now - tickedAt) >= BUSY_MILLIS) {
          tickedAt = now;
          addresses.tick(now);
          neighbours.tick(now);
        }
      }
    }

    void answer(PacketIn packet, long now) {
      Question question = Question.in(packet);
      if (question == null || out.full() || !allowances.admits(packet, question, now)) {
        return;
      }
      int unsent = out.bytes().writerIndex();
      try {
        if (!Headers.plain(packet.frame())) {
          return;
        }
        switch (question) {
          case DHCP -> answerDhcp(packet);
          case ANNOUNCED -> noteAnnouncement(packet);
          case NEIGHBOUR_WANTED -> neighbours.wanted(packet, now);
          case NEIGHBOUR_FOUND -> neighbours.found(packet, now);
          case TOO_LARGE -> PathMtu.answer(packet, out);
          case ERROR -> {}
        }
      } catch (RuntimeException malformed) {
        // A guest made the frame, so whatever is wrong with it costs only its own answer.
        out.bytes().writerIndex(unsent);
        LOG.debug("a frame gets no answer", malformed);
      }
    }

    private void answerDhcp(PacketIn packet) {
      byte[] reply =
          DhcpServer.answer(
              packet.frame(), Lease.decode(packet.note()), (int) packet.get(Question.MTU));
      if (reply != null) {
        out.send(List.of(Action.output((int) packet.fields().value(MatchField.IN_PORT))), reply);
      }
    }

    /**
     * The frame comes from the announcing port's MAC, and the register has the listening port's.
     */
    private void noteAnnouncement(PacketIn packet) {
      ByteBuf frame = Unpooled.wrappedBuffer(packet.frame());
      Match slot =
          Match.ANY
              .with(Question.OWNER, packet.get(Question.OWNER))
              .with(MatchField.ETH_DST, Headers.mac(frame, 0));
      EncodedRule standby =
          Rule.of(Question.STANDBY, 0, slot, Action.set(Question.HUSHED, 1)).encode();
      if (Headers.mac(frame, Headers.SOURCE_MAC) == packet.get(Question.MAC)) {
        out.remove(standby);
      } else {
        out.add(standby.expiring(Character.MAX_VALUE, 0));
      }
    }
  }
}
