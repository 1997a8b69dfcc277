package dev.tern.chassis.model;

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
  record FlowMod(FlowCommand command, EncodedRule rule) {}

  private final SimWorld world;
  private final Endpoint address;
  private final long datapathId;
  private final Map<EncodedRule.Key, EncodedRule> rules = new LinkedHashMap<>();
  private Map<EncodedRule.Key, EncodedRule> versionTable = new LinkedHashMap<>();
  private Consumer<Commit> afterCommit = _ -> {};
  final Set<ModelConnection> monitors = new LinkedHashSet<>();
  private SimHost host;
  Predicate<EncodedRule> rejected = _ -> false;
  Duration bundleIdleLimit = Duration.ofSeconds(10);
  int expiredBundles;
  int fullDumps;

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
  }

  /** Starts again with an empty table. */
  public void restart() {
    kill();
    boot();
  }

  /** Called after each commit, when {@link #rules} shows its result. */
  public void afterCommit(Consumer<Commit> listener) {
    afterCommit = listener;
  }

  /** Rejects these rules when they are put in a bundle, as a switch without some feature would. */
  public void reject(Predicate<EncodedRule> which) {
    rejected = which;
  }

  public void bundleIdleLimit(Duration limit) {
    bundleIdleLimit = limit;
  }

  public int expiredBundles() {
    return expiredBundles;
  }

  public int fullDumps() {
    return fullDumps;
  }

  /** All rules outside the version's table. */
  public Set<EncodedRule> rules() {
    return new HashSet<>(rules.values());
  }

  public @Nullable Version version() {
    return Version.in(List.copyOf(versionTable.values()));
  }

  public void addByHand(EncodedRule rule) {
    (rule.table() == Version.TABLE ? versionTable : rules).put(rule.key(), rule);
    announce(null, List.of(new FlowEvent(Kind.ADDED, rule.table())));
  }

  public void deleteByHand(EncodedRule rule) {
    (rule.table() == Version.TABLE ? versionTable : rules).remove(rule.key());
    announce(null, List.of(new FlowEvent(Kind.REMOVED, rule.table())));
  }

  /** Every rule, the version too. */
  public List<EncodedRule> saveByHand() {
    return dump(Messages.ALL_TABLES);
  }

  public void replaceByHand(List<EncodedRule> table) {
    saveByHand().forEach(this::deleteByHand);
    table.forEach(this::addByHand);
  }

  private void announce(@Nullable ModelConnection writer, List<FlowEvent> events) {
    for (ModelConnection each : List.copyOf(monitors)) {
      each.notice(each.equals(writer) ? List.of(new FlowEvent(Kind.OWN, -1)) : events);
    }
  }

  List<EncodedRule> dump(int table) {
    var all = new ArrayList<>(versionTable.values());
    if (table != Version.TABLE) {
      all.addAll(rules.values());
    }
    return all;
  }

  /** Applies all, or nothing if an assertion fails. Only the version's table knows those. */
  boolean commit(ModelConnection writer, List<FlowMod> bundle) {
    var versions = new LinkedHashMap<>(versionTable);
    var others = new ArrayList<FlowMod>();
    var events = new ArrayList<FlowEvent>();
    for (FlowMod mod : bundle) {
      if (mod.command == FlowCommand.ASSERT_ABSENT) {
        long cookie = cookie(mod.rule);
        if (versions.values().stream().anyMatch(held -> cookie == 0 || cookie(held) == cookie)) {
          return false;
        }
        continue;
      }
      boolean deletes = mod.command == FlowCommand.DELETE_STRICT;
      events.add(new FlowEvent(deletes ? Kind.REMOVED : Kind.ADDED, mod.rule.table()));
      if (mod.rule.table() == Version.TABLE) {
        apply(mod, versions);
      } else {
        others.add(mod);
      }
    }
    Version from = version();
    versionTable = versions;
    others.forEach(mod -> apply(mod, rules));
    announce(writer, events);
    afterCommit.accept(new Commit(from, version(), others.size()));
    return true;
  }

  private static void apply(FlowMod mod, Map<EncodedRule.Key, EncodedRule> table) {
    if (mod.command == FlowCommand.DELETE_STRICT) {
      table.remove(mod.rule.key());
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
