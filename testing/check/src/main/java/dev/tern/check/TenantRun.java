package dev.tern.check;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.openflow.EncodedRule;
import dev.tern.pipeline.BaseRules;
import dev.tern.pipeline.PlainCompiler;
import dev.tern.pipeline.Recipe.Source;
import dev.tern.universal.SwitchFeature;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A run of groups that changed one tenant. It compiles the tenant from scratch after each, and
 * tells the switches what to expect. Runs share nothing, so even one tenant's go in parallel.
 *
 * <p>Of a large tenant, a group that only changes ports is compiled by {@link TenantExcerpts}.
 * Their sum must equal the whole tenant's difference, before any other group and at the run's end.
 */
final class TenantRun implements Runnable {
  private static final int GROUPS = 64;
  private static final int RECORDS_IF_LARGE = 20_000;

  private record Version(Effect effect, List<ConfigRecord> records) {}

  private final int tenant;
  private final Long2ObjectMap<Resource> resources;
  private final Map<Integer, Expecting> audits;
  private final List<Version> versions = new ArrayList<>();
  final boolean large;
  private int recordCount;
  private HashedRules whole = new HashedRules();

  /** How excerpts have changed each switch's digest since {@link #whole}. */
  private final Int2LongOpenHashMap sinceWhole = new Int2LongOpenHashMap();

  /** Spelling a rule costs more than compiling it, and most rules recur in every version. */
  private final Object2LongOpenHashMap<EncodedRule> hashes = new Object2LongOpenHashMap<>();

  /** Copies {@code before}, the tenant's resources as {@link #apply} keeps them. */
  TenantRun(
      int tenant, Long2ObjectMap<Resource> before, Map<Integer, Expecting> audits, boolean large) {
    this.large = large;
    this.tenant = tenant;
    this.resources = new Long2ObjectOpenHashMap<>(before);
    this.audits = audits;
  }

  static void apply(List<ConfigRecord> records, Long2ObjectMap<Resource> resources) {
    for (ConfigRecord record : records) {
      long id = Source.id(record.kind(), record.key());
      switch (record) {
        case ConfigRecord.Put(Resource resource) -> resources.put(id, resource);
        case ConfigRecord.Delete _ -> resources.remove(id);
      }
    }
  }

  /** Returns whether the run is now full. */
  boolean add(Effect effect, List<ConfigRecord> records) {
    versions.add(new Version(effect, records));
    recordCount += records.size();
    return large ? recordCount >= RECORDS_IF_LARGE : versions.size() == GROUPS;
  }

  @Override
  public void run() {
    whole = compileWhole();
    if (large) {
      runByExcerpts();
      return;
    }
    for (Version version : versions) {
      apply(version.records(), resources);
      tellWhole(version.effect());
    }
  }

  private void runByExcerpts() {
    var excerpts = new TenantExcerpts(resources);
    for (Version version : versions) {
      LongSet ids = excerpts.around(version.records());
      if (ids == null) {
        reconcile();
        excerpts.apply(version.records());
        tellWhole(version.effect());
      } else {
        HashedRules before = compileExcerpt(ids);
        excerpts.apply(version.records());
        HashedRules after = compileExcerpt(ids);
        tell(version.effect(), before, after);
        after.compareWith(before, (key, change, _, _, _) -> sinceWhole.addTo(key, change));
      }
    }
    reconcile();
  }

  /** Throws unless the excerpts' differences add up to that of the whole tenant. */
  private void reconcile() {
    HashedRules now = compileWhole();
    now.compareWith(whole, (key, change, _, _, _) -> sinceWhole.addTo(key, -change));
    if (sinceWhole.values().longStream().anyMatch(rest -> rest != 0)) {
      throw new IllegalStateException(
          "cannot judge: tenant "
              + tenant
              + " has rules that depend on more than TenantExcerpts knows");
    }
    whole = now;
  }

  private void tellWhole(Effect effect) {
    HashedRules before = whole;
    whole = compileWhole();
    tell(effect, before, whole);
  }

  private void tell(Effect effect, HashedRules before, HashedRules after) {
    for (HashedRules rules : List.of(before, after)) {
      rules.forEachInSpan(key -> Objects.requireNonNull(audits.get(key)).carries(effect));
    }
    after.compareWith(
        before,
        (switchKey, digestChange, usesChange, added, deleted) -> {
          effect.touches(Math.max(added, deleted));
          Objects.requireNonNull(audits.get(switchKey))
              .expect(effect, digestChange, usesChange, added - deleted);
        });
  }

  private HashedRules compileExcerpt(LongSet ids) {
    List<Resource> some =
        ids.longStream().mapToObj(resources::get).filter(Objects::nonNull).toList();
    return compile(some, whole.spanAlone());
  }

  /** The rules on the switches being checked. The span is worked out here, not by the compiler. */
  private HashedRules compileWhole() {
    var rules = new HashedRules();
    for (Resource resource : resources.values()) {
      if (resource instanceof Switch live && !live.deleted() && audits.containsKey(live.key())) {
        rules.addToSpan(live.key());
      }
      for (Port.Binding at : resource.bindings()) {
        if (audits.containsKey(at.switchKey())) {
          rules.addToSpan(at.switchKey());
        }
      }
    }
    return compile(resources.values(), rules);
  }

  private HashedRules compile(Collection<Resource> some, HashedRules rules) {
    if (tenant == Resource.SYSTEM_TENANT) {
      BaseRules.forFeatures(0).forEach(rule -> rules.addCommon(hash(rule), 0));
    } else if (rules.hasSpan()) {
      PlainCompiler.compile(some, (rule, _) -> add(rule, rules));
    }
    return rules;
  }

  private void add(UniversalRule universal, HashedRules rules) {
    switch (universal) {
      case UniversalRule.Shared shared ->
          rules.addCommon(hash(shared.rule()), SwitchFeature.uses(shared.rule()));
      case UniversalRule.Local local -> {
        if (rules.spans(local.switchKey())) {
          rules.addOwn(local.switchKey(), hash(local.rule()), SwitchFeature.uses(local.rule()));
        }
      }
      case UniversalRule.Located located -> {
        long elsewhere = hash(located.elsewhere());
        rules.addCommon(elsewhere, 0);
        if (rules.spans(located.homeSwitch())) {
          rules.replace(located.homeSwitch(), elsewhere, hash(located.atHome()));
        }
      }
    }
  }

  private long hash(EncodedRule rule) {
    return hashes.computeIfAbsent(rule, (EncodedRule each) -> LogEntry.hash(each.toString()));
  }
}
