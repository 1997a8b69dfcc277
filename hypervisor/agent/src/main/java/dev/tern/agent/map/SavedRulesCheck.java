package dev.tern.agent.map;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.RestartNotes;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges the rules that a restarted switch gets back, as from {@code ovs-ctl restart}. Older ones
 * than it had may allow what has been revoked, so no interface is mapped meanwhile. Until they have
 * been judged, the {@link SavedRulesLatch} keeps them from passing anything.
 */
final class SavedRulesCheck {
  private static final String TOPIC = "rollback";

  /** An agent that stands still for longer may have missed a whole run of the switch. */
  private static final long AWAKE_NANOS = SECONDS.toNanos(5);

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

  private final Complaints complaints;
  private final RestartNotes restartNotes;
  private @Nullable Version newest;
  private long changedAt;
  private long awakeAt;
  private boolean caughtUp;
  private boolean behind;
  private boolean witnessed;

  SavedRulesCheck(RestartNotes restartNotes, Complaints complaints) {
    this.complaints = complaints;
    this.restartNotes = restartNotes;
    this.newest =
        restartNotes.lines().stream()
            .filter(line -> line.matches("-?\\d{1,19} \\d{1,18} -?\\d{1,19}"))
            .map(Version::parse)
            .findAny()
            .orElse(null);
    this.changedAt = System.nanoTime() - (newest == null ? SAVED_NANOS : 0);
  }

  boolean behind() {
    return behind;
  }

  /**
   * Whether this agent saw the last version that the switch had before it went away. If not, only a
   * controller can tell whether saved rules lack a change.
   */
  boolean witnessed() {
    return witnessed;
  }

  /** Whether any rules that were saved shortly before that time are the newest. */
  boolean steadyAt(long nanos) {
    return witnessed && !behind && nanos - changedAt >= SAVED_NANOS;
  }

  /** To be called at least every two seconds. */
  void awake(long nanos) {
    witnessed &= nanos - awakeAt < AWAKE_NANOS;
    awakeAt = nanos;
  }

  /**
   * The connection to the switch has ended.
   *
   * @param allRead whether the last version that it had was read
   * @param trusted whether its rules had been found fit to pass packets
   */
  void lostSwitch(boolean allRead, boolean trusted, long nanos) {
    witnessed = allRead && (witnessed || trusted) && nanos - awakeAt < AWAKE_NANOS;
    caughtUp = false;
  }

  /** Takes each reading of the version's table. The complaints change whenever the verdict has. */
  void tableHas(List<EncodedRule> rules) {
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
        restartNotes.keep(Set.of(version.line()));
      }
      complaints.set(
          TOPIC,
          behind ? "it has restarted with older rules, so its guests wait for new ones" : null);
    }
  }
}
