package dev.tern.agent.map;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.agent.ovs.Bequest;
import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.agent.ovs.TableWatch;
import dev.tern.node.Pause;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The thread that notices when a restarted switch gets back older rules than it had, as from {@code
 * ovs-ctl restart}. Those may allow what has been revoked, so no interface is mapped meanwhile.
 * Until it is known whether they are older, the {@link Latch} keeps them from passing anything.
 */
public final class Rollback implements Runnable {
  private static final String TOPIC = "rollback";
  private static final Duration REDIAL = Duration.ofMillis(20);
  private static final long IDLE_MILLIS = 60_000;

  /** Between two readings. It is less than {@code ovs-ctl} takes from saving to stopping. */
  private static final Duration REST = Duration.ofMillis(100);

  /** After a restart, since the guests wait meanwhile. */
  private static final Duration SHORT_REST = Duration.ofMillis(1);

  /** Rules that {@code ovs-ctl} puts back are taken to be no older than this. */
  static final long SAVED_NANOS = SECONDS.toNanos(60);

  /** What a version rule says. */
  private record Version(long cluster, long group, long digest) {
    static @Nullable Version in(List<EncodedRule> table) {
      Match match =
          table.size() == 1 ? table.getFirst().decode().map(Rule::match).orElse(null) : null;
      return match == null
          ? null
          : new Version(
              match.value(MatchField.XREG1),
              match.value(MatchField.METADATA),
              match.value(MatchField.XREG0));
    }

    static Version parse(String line) {
      long[] numbers = Stream.of(line.split(" ")).mapToLong(Long::parseLong).toArray();
      return new Version(numbers[0], numbers[1], numbers[2]);
    }

    String line() {
      return cluster + " " + group + " " + digest;
    }

    boolean undoes(@Nullable Version other) {
      return other != null
          && cluster == other.cluster
          && group < other.group
          && digest != other.digest;
    }
  }

  private final LocalSwitch ovs;
  private final Complaints complaints;
  private final Bequest bequest;
  private volatile @Nullable Version newest;
  private volatile long changedAt;
  private boolean caughtUp;
  private volatile boolean behind;

  public Rollback(LocalSwitch ovs, Complaints complaints) {
    this.ovs = ovs;
    this.complaints = complaints;
    this.bequest = new Bequest(ovs.ownFile("version"));
    this.newest =
        bequest.lines().stream()
            .filter(line -> line.matches("-?\\d{1,19} \\d{1,18} -?\\d{1,19}"))
            .map(Version::parse)
            .findAny()
            .orElse(null);
    this.changedAt = System.nanoTime() - (newest == null ? SAVED_NANOS : 0);
  }

  /** Any thread may ask. The complaints change whenever this has. */
  boolean behind() {
    return behind;
  }

  /** Whether a reading of the version's table is older than one that was seen here. */
  boolean hasSeenNewerThan(List<EncodedRule> table) {
    Version version = Version.in(table);
    return version != null && version.undoes(newest);
  }

  /** Whether any rules that were saved shortly before that time are the newest. */
  boolean steadyAt(long nanos) {
    return !behind && nanos - changedAt >= SAVED_NANOS;
  }

  @Override
  public void run() {
    while (true) {
      caughtUp = false;
      try (SwitchLink link = ovs.openFlow()) {
        follow(link);
      } catch (IOException _) {
        Pause.sleep(REDIAL);
      }
    }
  }

  private void follow(SwitchLink link) throws IOException {
    var table = new TableWatch(link.out(), InterfaceMap.VERSION, (rules, _) -> tableHas(rules));
    long readAt = System.nanoTime();
    while (true) {
      for (Reply reply = link.receive(IDLE_MILLIS); reply != null; reply = link.receive(0)) {
        table.handle(reply, 0);
      }
      if (table.busy()) {
        Pause.sleep(
            Duration.ofNanos(readAt - System.nanoTime()).plus(caughtUp ? REST : SHORT_REST));
        readAt = System.nanoTime();
        table.tick();
      }
    }
  }

  private void tableHas(List<EncodedRule> rules) {
    Version version = Version.in(rules);
    Version before = newest;
    if (version != null) {
      behind = !caughtUp && version.undoes(before);
      if (behind || (before != null && before.digest != version.digest)) {
        changedAt = System.nanoTime();
      }
      if (!behind) {
        caughtUp = true;
        newest = version;
        bequest.keep(Set.of(version.line()));
      }
      complaints.set(
          TOPIC,
          behind ? "it has restarted with older rules, so its guests wait for new ones" : null);
    }
  }
}
