package dev.tern.agent.answer;

import dev.tern.agent.ovs.Bequest;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.node.Pause;
import dev.tern.node.Tls;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.universal.ClaimSignatures;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread that answers what rules ask the agent. It has a connection of its own, so no flood of
 * packets can hold up the map of interfaces.
 */
public final class Responder implements Runnable {
  private static final long BUSY_MILLIS = 250;
  private static final long IDLE_MILLIS = 60_000;

  private final LocalSwitch ovs;
  private final Consumer<Set<Long>> uplinks;
  private final Bequest claims;
  private final Sharers sharers;
  private final BooleanSupplier onKernel;
  private final ClaimSignatures signatures;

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
      BooleanSupplier onKernel,
      Supplier<@Nullable Tls> keys) {
    this.signatures = new ClaimSignatures(keys);
    this.onKernel = onKernel;
    this.sharers = new Sharers(System::currentTimeMillis, guestsMapped);
    this.uplinks = uplinks;
    this.ovs = ovs;
    this.claims = new Bequest(ovs.ownFile("claims"));
    sharers.inherit(claims.lines(), now());
  }

  @Override
  public void run() {
    while (true) {
      try (SwitchLink link = ovs.openFlow()) {
        serve(link);
      } catch (IOException _) {
        Pause.sleep(Duration.ofMillis(100));
      }
    }
  }

  /** A desk at which every feature has registered. */
  Desk desk(ByteBuf unsent) {
    var desk = new Desk(unsent);
    DhcpServer.register(desk, notes("gateways"));
    Solicitations.register(desk, this::notes);
    PathMtu.register(desk);
    BalancedPackets.register(desk);
    Quotes.register(desk);
    GatewayAnswers.register(desk, onKernel, signatures, uplinks, ovs);
    AssociationTracker.register(desk, onKernel);
    SharingAnswers.register(desk, sharers, ovs, claims);
    return desk;
  }

  private GuestNotes notes(String file) {
    return new GuestNotes(new Bequest(ovs.ownFile(file)));
  }

  private void serve(SwitchLink link) throws IOException {
    Desk desk = desk(link.out());
    PacketIn.subscribe(link.out(), Outbox.XID, Question.AGENT);
    link.flush(); // From here on, what the tallies would count is heard.
    Tallies tallies = Tallies.read(ovs);
    sharers.connected(now(), tallies);
    long tickedAt = 0;
    while (true) {
      Reply reply = link.receive(desk.busy() ? BUSY_MILLIS : IDLE_MILLIS);
      long now = now();
      if (reply != null) {
        desk.handle(reply, now);
      }
      if (Math.abs(now - tickedAt) >= BUSY_MILLIS) {
        tickedAt = now;
        desk.tick(now);
      }
    }
  }

  private static long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
