package dev.tern.agent.handover;

import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.Linux;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.PacketListener;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.agent.ovs.TableWatch;
import dev.tern.node.Pause;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.HandOverNote;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that plays this hypervisor's part in each live migration that its rules name. Only the
 * kernel's tracker takes entries. Frames go only where this switch's own rules say.
 */
public final class HandOver implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(HandOver.class);
  private static final int XID = 1;
  private static final String TOPIC = "hand-over";

  /** So long may a new connection wait to be sent. A guest is paused for longer. */
  private static final long TICK_MILLIS = 20;

  private static final long IDLE_MILLIS = 60_000;
  private static final Duration RETRY = Duration.ofSeconds(1);

  /** It stands beside the map's entries. */
  public static final EncodedRule RULE =
      Rule.of(
              InterfaceMap.FROM,
              0,
              Match.ANY
                  .with(MatchField.IN_PORT, Seat.TUNNEL)
                  .with(MatchField.TUN_ID, 0)
                  .with(MatchField.ETH_TYPE, Frame.ETHER_TYPE)
                  .with(MatchField.ETH_DST, Frame.MAC),
              PacketListener.HAND_OVERS.action())
          .encode();

  private final LocalSwitch ovs;
  private final BooleanSupplier onKernel;
  private final Complaints complaints;
  private final long start = System.nanoTime();

  private final Map<Frame.Id, HandOverNote> notes = new HashMap<>();
  private final Map<HandOverNote, Source> sources = new HashMap<>();
  private final Map<HandOverNote, Destination> destinations = new HashMap<>();

  /** Open only while there are sources, since it costs each new connection of the host. */
  private @Nullable Netlink events;

  public HandOver(LocalSwitch ovs, BooleanSupplier onKernel, Complaints complaints) {
    this.complaints = complaints;
    this.ovs = ovs;
    this.onKernel = onKernel;
  }

  @Override
  public void run() {
    while (true) {
      if (onKernel.getAsBoolean()) {
        try (SwitchLink link = ovs.openFlow();
            var tracker = new Netlink();
            Closeable _ = this::forgetAll) {
          serve(link, tracker);
        } catch (Linux.Refusal e) {
          complaints.set(TOPIC, "cannot hand connections over: " + e.getMessage());
        } catch (IOException _) {
          // It starts afresh with the switch.
        }
      }
      Pause.sleep(RETRY);
    }
  }

  private void serve(SwitchLink link, Netlink tracker) throws IOException {
    PacketListener.HAND_OVERS.subscribe(link, XID);
    var watch =
        new TableWatch(
            link.out(),
            Question.LOCATE,
            HandOverNote.RULES,
            (rules, _) -> follow(rules, link, tracker));
    long tickAt = 0;
    while (true) {
      boolean idle = notes.isEmpty() && events == null && !watch.busy();
      Reply reply = link.receive(idle ? IDLE_MILLIS : TICK_MILLIS);
      long now = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
      if (reply instanceof PacketIn packet) {
        handle(packet, link, tracker, now);
      } else if (reply != null) {
        watch.handle(reply, now);
      }
      if (reply == null || now >= tickAt) {
        tickAt = now + TICK_MILLIS;
        watch.tick();
        tick(now);
      }
    }
  }

  private void follow(List<EncodedRule> rules, SwitchLink link, Netlink tracker) {
    notes.clear();
    rules.forEach(rule -> HandOverNote.in(rule).ifPresent(it -> notes.put(Frame.Id.of(it), it)));
    if (notes.isEmpty()) {
      complaints.set(TOPIC, null);
    }
    sources.keySet().retainAll(notes.values());
    destinations.keySet().retainAll(notes.values());
    notes.forEach(
        (id, note) -> {
          if (note.arriving()) {
            destinations.computeIfAbsent(note, _ -> new Destination(id, tracker, to(note, link)));
          }
        });
  }

  private static Consumer<Frame> to(HandOverNote note, SwitchLink link) {
    Action peer = Action.set(MatchField.TUN_DST, Integer.toUnsignedLong(note.peer()));
    List<Action> actions = List.of(peer, Action.output(Seat.TUNNEL));
    return frame -> PacketIn.send(link.out(), XID, actions, frame.bytes());
  }

  private void handle(PacketIn packet, SwitchLink link, Netlink tracker, long now)
      throws IOException {
    Frame frame;
    try {
      frame = Frame.read(packet.frame());
    } catch (IndexOutOfBoundsException malformed) {
      LOG.debug("a frame is not understood", malformed);
      return;
    }
    HandOverNote note = notes.get(frame.id());
    if (note == null) {
      return;
    }
    if (frame.kind() == Frame.Kind.CONNECTIONS) {
      Destination destination = destinations.get(note);
      if (destination != null) {
        destination.handle(frame, now);
      }
    } else if (!note.arriving()) {
      Source source = sources.get(note);
      if (source == null || !source.serves(frame)) {
        source = new Source(frame, note.zone(), tracker, to(note, link));
        sources.put(note, source);
      }
      source.handle(frame);
    }
  }

  private void tick(long now) throws IOException {
    destinations.values().forEach(each -> each.tick(now));
    if (sources.isEmpty()) {
      stopListening();
      return;
    }
    if (events == null) {
      events = new Netlink();
      events.listen();
    }
    if (!events.heard(event -> sources.values().forEach(each -> each.heard(event)))) {
      sources.values().forEach(Source::missedSome);
    }
    for (Source source : sources.values()) {
      source.tick(now);
    }
  }

  private void stopListening() throws IOException {
    try (var _ = events) {
      events = null;
    }
  }

  private void forgetAll() throws IOException {
    notes.clear();
    sources.clear();
    destinations.clear();
    stopListening();
  }
}
