package dev.tern.check;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.openflow.EncodedRule;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.PlainCompiler;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A run of groups that changed one tenant. It compiles the tenant from scratch after each, and
 * tells the switches what to expect. Runs share nothing, so even one tenant's go in parallel.
 */
final class TenantRun implements Runnable {
  private record Version(Effect effect, List<ConfigRecord> records) {}

  private final int tenant;
  private final Long2ObjectMap<Resource> resources;
  private final Map<Integer, Expecting> audits;
  private final List<Version> versions = new ArrayList<>();

  /** Spelling a rule costs more than compiling it, and most rules recur in every version. */
  private final Object2LongOpenHashMap<EncodedRule> hashes = new Object2LongOpenHashMap<>();

  /** Copies {@code before}, the tenant's resources as {@link #apply} keeps them. */
  TenantRun(int tenant, Long2ObjectMap<Resource> before, Map<Integer, Expecting> audits) {
    this.tenant = tenant;
    this.resources = new Long2ObjectOpenHashMap<>(before);
    this.audits = audits;
  }

  @SuppressWarnings("EnumOrdinal") // The number never leaves this map.
  static void apply(List<ConfigRecord> records, Long2ObjectMap<Resource> resources) {
    for (ConfigRecord record : records) {
      long id = (long) record.kind().ordinal() << 32 | record.key();
      switch (record) {
        case ConfigRecord.Put(Resource resource) -> resources.put(id, resource);
        case ConfigRecord.Delete _ -> resources.remove(id);
      }
    }
  }

  /** Returns how many groups the run now has. */
  int add(Effect effect, List<ConfigRecord> records) {
    versions.add(new Version(effect, records));
    return versions.size();
  }

  @Override
  public void run() {
    HashedRules before = compile();
    for (Version version : versions) {
      apply(version.records(), resources);
      HashedRules after = compile();
      after.compareWith(
          before,
          (switchKey, digestChange, added, deleted) -> {
            version.effect().touches(Math.max(added, deleted));
            Objects.requireNonNull(audits.get(switchKey))
                .expect(version.effect(), digestChange, added - deleted);
          });
      before = after;
    }
  }

  /** The rules on the switches being checked. The span is worked out here, not by the compiler. */
  private HashedRules compile() {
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
    if (tenant == Resource.SYSTEM_TENANT) {
      Pipeline.BASE.forEach(rule -> add(rule, rules));
    } else if (rules.hasSpan()) {
      PlainCompiler.compile(resources.values(), (rule, _) -> add(rule, rules));
    }
    return rules;
  }

  private void add(UniversalRule universal, HashedRules rules) {
    switch (universal) {
      case UniversalRule.Shared shared -> rules.addCommon(hash(shared.rule()));
      case UniversalRule.Local local -> {
        if (rules.spans(local.switchKey())) {
          rules.addOwn(local.switchKey(), hash(local.rule()));
        }
      }
      case UniversalRule.Located located -> {
        long elsewhere = hash(located.elsewhere());
        rules.addCommon(elsewhere);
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
