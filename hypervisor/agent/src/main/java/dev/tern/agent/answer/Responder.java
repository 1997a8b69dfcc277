package dev.tern.agent.answer;

import dev.tern.agent.ovs.Bequest;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.agent.ovs.TableWatch;
import dev.tern.node.Pause;
import dev.tern.openflow.Action;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Lease;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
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
  private final Consumer<Set<Long>> uplinks;
  private final Bequest claims;
  private final Sharers sharers;
  private final BooleanSupplier onKernel;

  /**
   * The listener is told the marks of the uplinks that the switch has outside addresses on.
   *
   * @param guestsMapped whether a guest that is plugged in can be reached yet
   * @param onKernel whether the bridge is known to use the kernel's datapath
   */
  public Responder(
      LocalSwitch ovs,
      Consumer<Set<Long>> uplinks,
      BooleanSupplier guestsMapped,
      BooleanSupplier onKernel) {
    this.onKernel = onKernel;
    this.sharers = new Sharers(System::currentTimeMillis, guestsMapped);
    this.uplinks = uplinks;
    this.ovs = ovs;
    this.claims = new Bequest(ovs.ownFile("claims"));
    sharers.inherit(claims.lines(), Session.now());
  }

  @Override
  public void run() {
    while (true) {
      try (SwitchLink link = ovs.openFlow()) {
        new Session(link.out(), sharers, onKernel, uplinks, () -> NextHops.inUse(ovs))
            .serve(link, ovs, claims);
      } catch (IOException _) {
        Pause.sleep(Duration.ofMillis(100));
      }
    }
  }

  /** What is known of uplinks ends with the connection, since the switch may have restarted. */
  static final class Session {
    private final Outbox out;
    private final Allowances allowances;
    private final OutsideAddresses addresses;
    private final NextHops neighbours;
    private final Sharers sharers;
    private final AssociationTracker associations;
    private final ReadPorts readPorts;
    private final Rivals rivals;
    private final Orphans orphans;
    private final TableWatch outside;
    private final List<TableWatch> tables;

    Session(
        ByteBuf unsent,
        Sharers sharers,
        BooleanSupplier onKernel,
        Consumer<Set<Long>> uplinks,
        Supplier<IntPredicate> inUse) {
      this.sharers = sharers;
      out = new Outbox(unsent);
      allowances = new Allowances(out);
      addresses = new OutsideAddresses(out, uplinks);
      neighbours = new NextHops(out, addresses, inUse);
      associations = new AssociationTracker(out, allowances);
      readPorts = new ReadPorts(out, onKernel);
      var witness = new Witness(out);
      rivals =
          new Rivals(
              out,
              (rules, now) -> {
                addresses.tableHas(rules, now);
                neighbours.askForRouters();
              });
      orphans = new Orphans(out, onKernel);
      // Both are read before the addresses, which are announced at once.
      var map = new TableWatch(unsent, InterfaceMap.TO, addresses::mapHas);
      var flags =
          new TableWatch(
              unsent,
              Question.FLAGS,
              (rules, _) -> {
                rivals.tableHas(rules);
                readPorts.tableHas(rules);
              });
      outside = new TableWatch(unsent, Question.OUTSIDE, rivals::addressesAre);
      tables =
          List.of(
              map,
              flags,
              outside,
              new TableWatch(unsent, Question.NEIGHBOURS, neighbours::tableHas),
              new TableWatch(
                  unsent, Question.RESUME, (rules, _) -> witness.resumingTableHas(rules)),
              new TableWatch(
                  unsent,
                  Question.STANDBY,
                  (rules, now) -> {
                    sharers.tableHas(rules, now, out);
                    witness.keep();
                  }));
    }

    private static long now() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private boolean busy() {
      return addresses.busy()
          || rivals.busy()
          || neighbours.busy()
          || sharers.busy()
          || tables.stream().anyMatch(TableWatch::busy);
    }

    void serve(SwitchLink link, LocalSwitch ovs, Bequest claims) throws IOException {
      PacketIn.subscribe(link.out(), Outbox.XID, Question.AGENT);
      link.flush(); // From here on, what the tallies would count is heard.
      Tallies tallies = Tallies.read(ovs);
      sharers.connected(now(), tallies);
      long tickedAt = 0;
      while (true) {
        Reply reply = link.receive(busy() ? BUSY_MILLIS : IDLE_MILLIS);
        long now = now();
        switch (reply) {
          case PacketIn packet -> answer(packet, now);
          case Reply.Failure failure when failure.xid() == Outbox.XID ->
              LOG.warn("the switch refuses an answer: {}", failure.error());
          case Reply.Flows version when version.xid() == InterfaceMap.VERSION ->
              rivals.versionIs(version, outside.current(), now);
          case null -> {}
          default -> tables.forEach(table -> table.handle(reply, now));
        }
        if (Math.abs(now - tickedAt) >= BUSY_MILLIS) {
          tickedAt = now;
          tables.forEach(TableWatch::tick);
          addresses.tick(now);
          rivals.tick(now);
          neighbours.tick(now);
          if (sharers.wantsCount(now)) {
            sharers.counted(Tallies.read(ovs), now, out);
          }
          sharers.tick(now, out);
          claims.keep(sharers.claims());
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
          case ANNOUNCED -> sharers.heard(packet, now, out);
          case HOLDS -> sharers.answered(packet, now);
          case NEIGHBOUR_WANTED -> neighbours.wanted(packet, now);
          case NEIGHBOUR_FOUND -> neighbours.found(packet, now);
          case TOO_LARGE -> PathMtu.answer(packet, out);
          case PING_ID -> PingIds.answer(packet, out);
          case ASSOCIATION -> {
            readPorts.asked(packet);
            associations.answer(packet, now);
          }
          case RIVAL -> rivals.heard(packet);
          case ORPHAN -> orphans.end(packet, now);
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
  }
}
