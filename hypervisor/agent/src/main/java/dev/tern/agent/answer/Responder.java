package dev.tern.agent.answer;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.RestartNotes;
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
  private final RestartNotes claims;
  private final Sharers sharers;
  private final BooleanSupplier onKernel;
  private final ClaimSignatures signatures;

  /**
   * The listener is told the marks of the uplinks that the switch has outside addresses or ports
   * on.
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
    this.claims = new RestartNotes(ovs.ownFile("claims"));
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
  HandlerRegistry handlers(ByteBuf unsent) {
    var handlers = new HandlerRegistry(unsent);
    DhcpServer.register(handlers, notes("gateways"));
    Solicitations.register(handlers, this::notes);
    handlers.answers(Question.FLOODED, (_, _) -> {}); // It only costs its sender allowance.
    PathMtu.register(handlers);
    BalancedPackets.register(handlers);
    QuotedPackets.register(handlers);
    GatewayAnswers.register(
        handlers, onKernel, signatures, new NeededUplinks(handlers, uplinks)::addressesNeed, ovs);
    ProviderAnnouncer.register(handlers);
    AssociationTracker.register(handlers, onKernel);
    SharingAnswers.register(handlers, sharers, ovs, claims);
    return handlers;
  }

  private GuestNotes notes(String file) {
    return new GuestNotes(new RestartNotes(ovs.ownFile(file)));
  }

  private void serve(SwitchLink link) throws IOException {
    HandlerRegistry handlers = handlers(link.out());
    PacketIn.subscribe(link.out(), Outbox.XID, Question.AGENT);
    link.flush(); // From here on, what the tallies would count is heard.
    AnnouncementCounters tallies = AnnouncementCounters.read(ovs);
    sharers.connected(now(), tallies);
    long tickedAt = 0;
    while (true) {
      Reply reply = link.receive(handlers.busy() ? BUSY_MILLIS : IDLE_MILLIS);
      long now = now();
      if (reply != null) {
        handlers.handle(reply, now);
      }
      if (Math.abs(now - tickedAt) >= BUSY_MILLIS) {
        tickedAt = now;
        handlers.tick(now);
      }
    }
  }

  private static long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
