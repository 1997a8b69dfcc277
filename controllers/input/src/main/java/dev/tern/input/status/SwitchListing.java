package dev.tern.input.status;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.confirm.tier.Presence;
import dev.tern.confirm.tier.Shortfalls;
import dev.tern.input.health.LagDates;
import dev.tern.input.health.SwitchHealth;
import dev.tern.input.replica.Configuration;
import dev.tern.input.rollout.RolloutStatus.Brief;
import dev.tern.input.rollout.RolloutStatus.Unfinished;
import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The switches' part of the status. */
final class SwitchListing {
  private static final String UNKNOWN = "unknown: no chassis controller speaks for it";
  private static final String WAITING = "waiting: it may lack a change that is still on its way";

  /**
   * A switch that is not known to be right. If it is {@code unknown}, its lag is a bound.
   *
   * @param since when the oldest change that it lacks was saved, if that is still known
   * @param noticed when this controller saw it go from sound to listed, if it did
   * @param away whether it is known that no replica reaches it
   * @param rolloutRules see {@link Unfinished#rules}; null unless it is listed only for a rollout
   */
  record Lagging(
      String name,
      @Nullable Long lag,
      String reason,
      boolean unknown,
      @Nullable String foreignCluster,
      @Nullable String since,
      @Nullable String noticed,
      boolean away,
      boolean deleted,
      @Nullable String rolloutRules) {
    /** One of which nothing is known. */
    static Lagging unknown(String name, @Nullable Long lag, String reason, @Nullable String since) {
      return new Lagging(name, lag, reason, true, null, since, null, false, false, null);
    }

    static Lagging inRollout(String name, Unfinished why) {
      return new Lagging(
          name, 0L, why.reason(), false, null, null, null, false, false, why.rules());
    }
  }

  /** A datapath that was never emptied, of a switch that now has another at the same address. */
  record FormerDatapath(String name, @Nullable String datapathId) {}

  private final InstallStatus heard;
  private final Shortfalls shortfalls;
  private final Configuration configuration;
  private final LagDates dates;
  private final List<? extends Resource> registered;
  private final Set<String> names;

  SwitchListing(InstallStatus heard, Configuration configuration, LagDates dates) {
    this.heard = heard;
    this.shortfalls = heard.shortfalls();
    this.configuration = configuration;
    this.dates = dates;
    registered = configuration.switches().toList();
    names = registered.stream().map(Resource::name).collect(Collectors.toSet());
  }

  List<String> gone() {
    return replaced().map(LaggingSwitch::name).filter(name -> !names.contains(name)).toList();
  }

  List<FormerDatapath> formerDatapaths() {
    return replaced()
        .filter(entry -> names.contains(entry.name()))
        .map(entry -> new FormerDatapath(entry.name(), hex(entry.datapathId())))
        .toList();
  }

  private Stream<LaggingSwitch> replaced() {
    return heard.lagging().stream().filter(LaggingSwitch::gone);
  }

  /**
   * No news of a switch is good news only while its chassis shard is heard, and is not in arrears.
   */
  List<Lagging> lagging(
      Int2LongMap overdue, Brief rollout, @Nullable Long committed, long installed) {
    var byKey = new TreeMap<Integer, Lagging>();
    for (Resource node : registered) {
      int key = node.key();
      if (overdue.containsKey(key)) {
        Long lag = lag(configuration, committed, Math.max(installed, overdue.get(key) - 1));
        byKey.put(key, Lagging.unknown(node.name(), lag, WAITING, null));
      } else if (!heard.knows(key)) {
        Long lag =
            lag(configuration, committed, Math.max(installed, shortfalls.confirmedThrough(key)));
        String since = savedAt(key, shortfalls.lacksFrom(key));
        byKey.put(key, Lagging.unknown(node.name(), lag, UNKNOWN, since));
      } else if (rollout.unfinished().containsKey(key)) {
        byKey.put(key, Lagging.inRollout(node.name(), rollout.unfinished().get(key)));
      }
    }
    long written =
        heard.reporters().stream()
            .mapToLong(chassis -> chassis.loaded() ? chassis.written() : 0)
            .reduce(installed, Math::max);
    var health = new SwitchHealth(heard.lagging(), configuration::switches);
    for (LaggingSwitch entry : heard.lagging()) {
      String reason = health.reason(entry);
      if (reason != null) {
        byKey.put(entry.key(), lagging(entry, reason, committed, installed, written));
      }
    }
    return List.copyOf(byKey.values());
  }

  /**
   * A replica that has started since a switch went away cannot tell what that switch holds, so an
   * earlier one's word stands in. One that finds nothing lacking speaks only for the groups that
   * have reached it.
   */
  private Lagging lagging(
      LaggingSwitch entry, String reason, @Nullable Long committed, long installed, long written) {
    boolean unknown = entry.firstLacking() == 0;
    // A release does not see what the switch has confirmed to another.
    long first =
        entry.deleted()
            ? entry.firstLacking()
            : Math.max(entry.firstLacking(), shortfalls.installed() + 1);
    long reached =
        unknown
            ? Math.max(installed, shortfalls.confirmedThrough(entry.key()))
            : entry.lacks().isEmpty()
                ? Math.clamp(heard.spokenThrough().get(entry.key()), installed, written)
                : first - 1;
    return new Lagging(
        entry.name(),
        lag(configuration, committed, reached),
        entry.deleted() && names.contains(entry.name()) ? ofFormerDatapath(entry, reason) : reason,
        unknown,
        hex(entry.foreignCluster()),
        savedAt(entry.key(), unknown ? shortfalls.lacksFrom(entry.key()) : first),
        Objects.toString(dates.noticed(entry.key()), null),
        heard.presence(entry.key()) == Presence.AWAY,
        entry.deleted(),
        null);
  }

  private static String ofFormerDatapath(LaggingSwitch entry, String reason) {
    String id = entry.datapathId() == 0 ? "" : " " + hex(entry.datapathId());
    return "its former datapath%s is yet to be emptied: %s"
        .formatted(id, reason.replace(LaggingSwitch.DELETED, ""));
  }

  private static @Nullable String hex(long id) {
    return id == 0 ? null : HexFormat.of().toHexDigits(id);
  }

  private @Nullable String savedAt(int switchKey, long firstLacking) {
    return Objects.toString(dates.saved(switchKey, firstLacking), null);
  }

  /** Numbers of two histories say nothing of how many groups lie between. */
  static @Nullable Long lag(Configuration configuration, @Nullable Long newest, long reached) {
    return newest == null || reached < configuration.historyBegan()
        ? null
        : Math.max(0, newest - reached);
  }
}
