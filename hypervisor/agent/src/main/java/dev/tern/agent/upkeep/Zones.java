package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.RoundCache;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.node.Pause;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import dev.tern.universal.LimitsNote;
import dev.tern.universal.Seat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that learns which connection tracking zones are Tern's, from the seats that the
 * switch's rules give. Others on the host may track connections too. The zones are kept in a file,
 * since a former port's connections can outlast the agent.
 */
public final class Zones implements Runnable {
  /**
   * What is known at one moment.
   *
   * @param run counts the connections to the switch, so it changes when the switch restarts
   * @param seats the present ports, by zone
   * @param all their zones, and those of former ports that may still hold connections
   */
  record Known(int run, Map<Integer, Seat> seats, Set<Integer> all) {}

  private static final Logger LOG = LoggerFactory.getLogger(Zones.class);
  private static final int XID = 1;

  /** Between two readings, so that a busy switch is not slowed. */
  private static final Duration REST = Duration.ofMillis(100);

  private static final long UNMONITORED_MILLIS = 1000;
  private static final long MONITORED_MILLIS = 60_000;

  private final LocalSwitch ovs;
  private final Path file;
  private final BitSet all = new BitSet();
  private final RoundCache<EncodedRule, Map<Seat, LimitsNote>> given =
      new RoundCache<>(Zones::givenBy);
  private volatile Runnable listener = () -> {};
  private @Nullable Known known;
  private int run;
  private volatile Map<Seat, LimitsNote> limits = Map.of();

  public Zones(LocalSwitch ovs) {
    this.ovs = ovs;
    this.file = ovs.ownFile("zones");
    try {
      all.or(BitSet.valueOf(Files.readAllBytes(file)));
    } catch (IOException _) {
      // This is the first agent since the machine booted.
    }
  }

  void onNews(Runnable next) {
    listener = next;
  }

  /** Null while the switch is away. */
  synchronized @Nullable Known known() {
    return known;
  }

  /** Those of every seat, as last read. */
  Map<Seat, LimitsNote> limits() {
    return limits;
  }

  /** These former ports have no connections left. */
  synchronized void forget(Set<Integer> zones) {
    if (known != null && !zones.isEmpty()) {
      zones.forEach(all::clear);
      learn(known.seats());
    }
  }

  private synchronized void learn(Map<Integer, Seat> seats) {
    seats.keySet().forEach(all::set);
    Set<Integer> zones = all.stream().boxed().collect(Collectors.toSet());
    if (known == null || !zones.equals(known.all())) {
      try {
        Files.write(file, all.toByteArray());
      } catch (IOException e) {
        LOG.warn("cannot note its zones: {}", e.toString());
      }
    }
    known = new Known(run, seats, zones);
  }

  @Override
  public void run() {
    while (true) {
      try (SwitchLink link = ovs.openFlow()) {
        follow(link);
      } catch (IOException _) {
        synchronized (this) {
          known = null;
          run++;
        }
      }
      Pause.sleep(REST);
    }
  }

  private static Map<Seat, LimitsNote> givenBy(EncodedRule listed) {
    EncodedRule rule = listed.respelled();
    Seat seat = Seat.givenBy(rule);
    return seat == null ? Map.of() : Map.of(seat, LimitsNote.in(rule));
  }

  private void follow(SwitchLink link) throws IOException {
    Messages.monitorTable(link.out(), XID, Seat.TABLE);
    long patience = MONITORED_MILLIS;
    while (true) {
      Messages.barrier(Messages.dumpFlows(link.out(), XID, Seat.TABLE), XID);
      Map<Seat, LimitsNote> noted = new HashMap<>();
      boolean edited = false;
      for (Reply reply = null; !(reply instanceof Reply.Barrier); reply = link.receive(patience)) {
        switch (reply) {
          case Reply.Flows part -> {
            edited = false; // The dump has every edit that was reported before it.
            part.asListed().forEach(rule -> noted.putAll(given.of(rule)));
          }
          case Reply.Edits _ -> edited = true;
          case Reply.Failure _ -> patience = UNMONITORED_MILLIS;
          case null, default -> {}
        }
      }
      given.endRound();
      Map<Integer, Seat> seats = new HashMap<>();
      noted.keySet().forEach(seat -> seats.put(seat.zone(), seat));
      learn(seats);
      limits = noted;
      listener.run();
      Pause.sleep(REST);
      if (!edited) {
        link.receive(patience);
      }
    }
  }
}
