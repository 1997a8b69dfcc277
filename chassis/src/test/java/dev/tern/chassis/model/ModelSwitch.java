package dev.tern.chassis.model;

import dev.tern.chassis.session.Version;
import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.Loop;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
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

  record FlowMod(boolean add, boolean checkOverlap, EncodedRule rule) {}

  private final SimWorld world;
  private final Endpoint address;
  private final long datapathId;
  private final Map<EncodedRule.Key, EncodedRule> rules = new LinkedHashMap<>();
  private Map<EncodedRule.Key, EncodedRule> versionTable = new LinkedHashMap<>();
  private Consumer<Commit> afterCommit = _ -> {};
  private SimHost host;
  Predicate<EncodedRule> rejected = _ -> false;
  Duration bundleIdleLimit = Duration.ofSeconds(10);
  int expiredBundles;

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

  /** All rules outside the version's table. */
  public Set<EncodedRule> rules() {
    return new HashSet<>(rules.values());
  }

  public @Nullable Version version() {
    return Version.in(List.copyOf(versionTable.values()));
  }

  public void addByHand(EncodedRule rule) {
    (rule.table() == Version.TABLE ? versionTable : rules).put(rule.key(), rule);
  }

  public void deleteByHand(EncodedRule rule) {
    (rule.table() == Version.TABLE ? versionTable : rules).remove(rule.key());
  }

  List<EncodedRule> dump(int table) {
    var all = new ArrayList<>(versionTable.values());
    if (table != Version.TABLE) {
      all.addAll(rules.values());
    }
    return all;
  }

  /** Applies all, or on an overlap nothing. Only the version's table knows that check. */
  boolean commit(List<FlowMod> bundle) {
    var versions = new LinkedHashMap<>(versionTable);
    var others = new ArrayList<FlowMod>();
    for (FlowMod mod : bundle) {
      if (mod.rule.table() != Version.TABLE) {
        others.add(mod);
      } else if (mod.checkOverlap
          && !versions.containsKey(mod.rule.key())
          && versions.values().stream().anyMatch(held -> overlap(held, mod.rule))) {
        return false;
      } else {
        apply(mod, versions);
      }
    }
    Version from = version();
    versionTable = versions;
    others.forEach(mod -> apply(mod, rules));
    afterCommit.accept(new Commit(from, version(), others.size()));
    return true;
  }

  private static void apply(FlowMod mod, Map<EncodedRule.Key, EncodedRule> table) {
    if (mod.add) {
      table.put(mod.rule.key(), mod.rule);
    } else {
      table.remove(mod.rule.key());
    }
  }

  /** Versions are exact matches on the same fields, so only a match on nothing overlaps one. */
  private static boolean overlap(EncodedRule one, EncodedRule other) {
    return one.priority() == other.priority() && (matchesAll(one) || matchesAll(other));
  }

  private static boolean matchesAll(EncodedRule rule) {
    return rule.decode().map(Rule::match).orElseThrow().equals(Match.ANY);
  }
}
