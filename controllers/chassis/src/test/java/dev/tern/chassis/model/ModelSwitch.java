package dev.tern.chassis.model;

import dev.tern.chassis.session.BundleSeal;
import dev.tern.chassis.session.Version;
import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.Loop;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.FlowEvent;
import dev.tern.openflow.FlowEvent.Kind;
import dev.tern.openflow.Match;
import dev.tern.openflow.Messages;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A switch in a {@link SimWorld}, with Open vSwitch's two pitfalls: a rejected message is left out
 * of a bundle that can still be committed, and an add after a bundle has expired opens a new one.
 * It gives versions no meaning of its own.
 */
public final class ModelSwitch {
  /**
   * One committed bundle.
   *
   * @param changed how many of its flow-mods were about other tables than the version's
   */
  public record Commit(@Nullable Version from, @Nullable Version to, int changed) {}

  /** The rule's cookie is the one in the message. */
  record FlowMod(FlowCommand command, EncodedRule rule) {
    boolean adds() {
      return command == FlowCommand.ADD || command == FlowCommand.ADD_KEEPING_COOKIE;
    }
  }

  private final SimWorld world;
  private final Endpoint address;
  private final long datapathId;
  private final Map<EncodedRule.Key, EncodedRule> rules = new LinkedHashMap<>();
  private Map<EncodedRule.Key, EncodedRule> versionTable = new LinkedHashMap<>();
  private Consumer<Commit> afterCommit = _ -> {};

  /** Open vSwitch pauses a monitor that has 128 KiB to read. */
  private static final int EVENTS_THAT_PAUSE = 1000;

  final Set<ModelConnection> monitors = new LinkedHashSet<>();
  final Set<ModelConnection> pausedMonitors = new HashSet<>();
  private final Set<EncodedRule> misspelled = new HashSet<>();
  private SimHost host;
  private Duration dumpTime = Duration.ZERO;
  Predicate<EncodedRule> rejected = _ -> false;
  Duration bundleIdleLimit = Duration.ofSeconds(10);
  boolean fickle;
  int addsUntilStall = -1;
  int expiredBundles;
  int barriers;
  int echoes;
  int fullDumps;
  private int longestDump;
  int failedCommits;

  /** Starts an empty switch on the machine that the address names. */
  public ModelSwitch(SimWorld world, Endpoint address, long datapathId) {
    this.world = world;
    this.address = address;
    this.datapathId = datapathId;
    boot();
  }

  private void boot() {
    host = world.host(address.host());
    Loop loop = host.newLoop("switch");
    loop.execute(
        () -> loop.listen(address, Framing.OPENFLOW, () -> new ModelConnection(this, loop)));
  }

  /** The running process, to pause or resume. */
  public SimHost host() {
    return host;
  }

  public Endpoint address() {
    return address;
  }

  public long datapathId() {
    return datapathId;
  }

  /** Ends the process, and the table with it. */
  public void kill() {
    host.kill();
    rules.clear();
    versionTable.clear();
    monitors.clear();
    longestDump = 0;
  }

  /** Starts again with an empty table. */
  public void restart() {
    kill();
    boot();
  }

  /**
   * Called after each commit, when {@link #rules} shows its result. One that changes no rule, on a
   * switch that has no version before or after, is left out.
   */
  public void afterCommit(Consumer<Commit> listener) {
    afterCommit = listener;
  }

  /**
   * Rejects these rules when they are put in a bundle, as a switch without some feature would. A
   * build does not change while it runs, so a connection that has taken a rule with the same fields
   * and actions takes these too, and then refuses the commit, as a switch with a full table would.
   */
  public void reject(Predicate<EncodedRule> which) {
    rejected = which;
  }

  /** Unlike Open vSwitch, rejects adds whatever it has taken before. */
  public void beFickle() {
    fickle = true;
  }

  public void bundleIdleLimit(Duration limit) {
    bundleIdleLimit = limit;
  }

  /** After so many more messages for a bundle, stalls for long enough that the bundle expires. */
  public void stallAfter(int adds) {
    addsUntilStall = adds;
  }

  /** From now on it does nothing else for so long before it lists all its rules. */
  public void dumpsTake(Duration time) {
    dumpTime = time;
  }

  boolean freezeForDump() {
    if (dumpTime.isPositive()) {
      host.pause();
      world.after(dumpTime, host::resume);
    }
    return dumpTime.isPositive();
  }

  public int echoes() {
    return echoes;
  }

  public int barriers() {
    return barriers;
  }

  public int expiredBundles() {
    return expiredBundles;
  }

  public int failedCommits() {
    return failedCommits;
  }

  public int fullDumps() {
    return fullDumps;
  }

  /** The most rules that it has listed at once, since it started. */
  public int longestDump() {
    return longestDump;
  }

  /** All rules outside the version's table. */
  public Set<EncodedRule> rules() {
    return new HashSet<>(rules.values());
  }

  public boolean holds(EncodedRule rule) {
    return rule.equals(rules.get(rule.key()));
  }

  public @Nullable Version version() {
    return Version.in(List.copyOf(versionTable.values()));
  }

  public void addByHand(EncodedRule rule) {
    (rule.table() == Version.TABLE ? versionTable : rules).put(rule.key(), rule);
    announce(null, List.of(new FlowEvent(Kind.ADDED, rule.table())));
  }

  /** Adds a rule whose match a dump cannot spell, so that a strict deletion misses it. */
  public void addMisspelledByHand(EncodedRule rule) {
    misspelled.add(rule);
    addByHand(rule);
  }

  public void deleteByHand(EncodedRule rule) {
    (rule.table() == Version.TABLE ? versionTable : rules).remove(rule.key());
    announce(null, List.of(new FlowEvent(Kind.REMOVED, rule.table())));
  }

  /** Adds a rule as a replica's repair does, in a swap that keeps the version. */
  public void addInASwap(EncodedRule rule) {
    rules.put(rule.key(), rule);
    announce(
        null,
        List.of(
            new FlowEvent(Kind.ADDED, Version.TABLE),
            new FlowEvent(Kind.REMOVED, Version.TABLE),
            new FlowEvent(Kind.ADDED, rule.table()),
            new FlowEvent(Kind.ADDED, Version.TABLE)));
  }

  /** Every rule, the version too. */
  public List<EncodedRule> saveByHand() {
    return dump(Messages.ALL_TABLES, 0, 0);
  }

  public void replaceByHand(List<EncodedRule> table) {
    saveByHand().forEach(this::deleteByHand);
    table.forEach(this::addByHand);
  }

  /** Pauses each monitor until it is stopped, and sends no word of the pause's end. */
  public void pauseMonitors() {
    pausedMonitors.addAll(monitors);
    monitors.forEach(each -> each.notice(List.of(new FlowEvent(Kind.PAUSED, -1))));
  }

  private void announce(@Nullable ModelConnection writer, List<FlowEvent> events) {
    for (ModelConnection each : List.copyOf(monitors)) {
      if (pausedMonitors.contains(each)) {
        continue;
      }
      each.notice(each.equals(writer) ? List.of(new FlowEvent(Kind.OWN, -1)) : events);
      if (!each.equals(writer) && events.size() > EVENTS_THAT_PAUSE) {
        each.notice(List.of(new FlowEvent(Kind.PAUSED, -1)));
        each.notice(List.of(new FlowEvent(Kind.RESUMED, -1)));
      }
    }
  }

  List<EncodedRule> dump(int table, long cookie, long mask) {
    var all = new ArrayList<>(versionTable.values());
    if (table != Version.TABLE) {
      all.addAll(rules.values());
    }
    all.removeIf(rule -> ((cookie(rule) ^ cookie) & mask) != 0);
    longestDump = Math.max(longestDump, all.size());
    return all;
  }

  /** Applies all, or nothing if an assertion fails. Only the tables of swap and seal know those. */
  boolean commit(ModelConnection writer, List<FlowMod> bundle) {
    var versions = new LinkedHashMap<>(versionTable);
    var seals = new LinkedHashMap<EncodedRule.Key, EncodedRule>();
    var others = new ArrayList<FlowMod>();
    var events = new ArrayList<FlowEvent>();
    for (FlowMod mod : bundle) {
      var table = mod.rule.table() == BundleSeal.TABLE ? seals : versions;
      if (mod.command == FlowCommand.ASSERT_ABSENT) {
        long cookie = cookie(mod.rule);
        if (table.values().stream()
            .anyMatch(held -> (cookie == 0 || cookie(held) == cookie) && within(held, mod.rule))) {
          return false;
        }
        continue;
      }
      if (mod.command == FlowCommand.DELETE_IF_COOKIE_EVEN && !table.containsKey(mod.rule.key())) {
        continue;
      }
      events.add(new FlowEvent(mod.adds() ? Kind.ADDED : Kind.REMOVED, mod.rule.table()));
      if (mod.rule.table() >= Version.TABLE) {
        apply(mod, table);
      } else {
        others.add(mod);
      }
    }
    Version from = version();
    versionTable = versions;
    rules.putAll(seals);
    others.forEach(mod -> apply(mod, rules));
    if (!events.isEmpty()) {
      announce(writer, events);
    }
    if (!events.isEmpty() && (from != null || version() != null || !others.isEmpty())) {
      afterCommit.accept(new Commit(from, version(), others.size()));
    }
    return true;
  }

  /** Whether the rule matches only packets that the filter does. */
  private static boolean within(EncodedRule rule, EncodedRule filter) {
    Match match = rule.decode().orElseThrow().match();
    for (Match.Term wanted : filter.decode().orElseThrow().match().terms()) {
      Match.Term term = match.term(wanted.field());
      if (term == null
          || (term.mask() & wanted.mask()) != wanted.mask()
          || (term.value() & wanted.mask()) != wanted.value()) {
        return false;
      }
    }
    return true;
  }

  private void apply(FlowMod mod, Map<EncodedRule.Key, EncodedRule> table) {
    if (mod.command == FlowCommand.DELETE) {
      table.values().removeIf(held -> held.table() == mod.rule.table() && within(held, mod.rule));
    } else if (mod.command == FlowCommand.DELETE_BY_COOKIE) {
      table
          .values()
          .removeIf(
              held ->
                  held.table() == mod.rule.table()
                      && (cookie(held) ^ cookie(mod.rule)) >>> 32 == 0);
    } else if (mod.command == FlowCommand.DELETE_STRICT) {
      table.computeIfPresent(mod.rule.key(), (_, held) -> misspelled.contains(held) ? held : null);
    } else if (mod.command == FlowCommand.DELETE_IF_COOKIE_EVEN) {
      table.computeIfPresent(mod.rule.key(), (_, held) -> cookie(held) % 2 == 0 ? null : held);
    } else if (cookie(mod.rule) == FlowCommand.NO_COOKIE) {
      table.putIfAbsent(mod.rule.key(), mod.rule);
    } else {
      table.put(mod.rule.key(), mod.rule);
    }
  }

  private static long cookie(EncodedRule rule) {
    return ByteBuffer.wrap(rule.bytes()).getLong();
  }
}
