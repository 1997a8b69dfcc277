package dev.tern.check;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Extent.Site;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.pipeline.Audience;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.Recipe.Source;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Picks the part of a large tenant that shows all that a change of some ports does to its rules.
 * That is those ports, all that is no port, the ports that this reads, and on each switch concerned
 * an unchanged port for each set of security groups, which keeps their rules there.
 */
final class TenantExcerpts {
  private final Long2ObjectMap<Resource> resources;
  private final LongSet notPorts = new LongOpenHashSet();
  private final Map<Integer, Map<Site, LongSet>> portsBySwitch = new HashMap<>();

  /** From now on, change the resources only by {@link #apply}. */
  TenantExcerpts(Long2ObjectMap<Resource> resources) {
    this.resources = resources;
    resources.keySet().forEach(this::index);
  }

  void apply(List<ConfigRecord> records) {
    for (ConfigRecord record : records) {
      long id = Source.id(record.kind(), record.key());
      notPorts.remove(id);
      sitesOfPort(resources.get(id)).forEach(site -> portsAt(site).remove(id));
      TenantRun.apply(List.of(record), resources);
      index(id);
    }
  }

  /** The ids to compile before and after some records, or null if they may change every rule. */
  @Nullable LongSet around(List<ConfigRecord> records) {
    var changed = new LongOpenHashSet();
    var switches = new HashSet<Integer>();
    for (ConfigRecord record : records) {
      if (record.kind() != Kind.PORT) {
        return null;
      }
      long id = Source.id(Kind.PORT, record.key());
      if (listens(resources.get(id))
          || (record instanceof ConfigRecord.Put(Resource now) && listens(now))) {
        return null; // Its network's floods depend on all its ports.
      }
      changed.add(id);
      sitesOfPort(resources.get(id)).forEach(site -> switches.add(site.switchKey()));
      if (record instanceof ConfigRecord.Put(Resource port)) {
        sitesOfPort(port).forEach(site -> switches.add(site.switchKey()));
      }
    }
    var excerpt = new LongOpenHashSet(changed);
    for (int key : switches) {
      List<Long> staying =
          portsBySwitch.getOrDefault(key, Map.of()).values().stream()
              .flatMap(ids -> ids.longStream().filter(id -> !changed.contains(id)).limit(1).boxed())
              .toList();
      if (staying.isEmpty()) {
        return null; // The switch may enter or leave the span.
      }
      excerpt.addAll(staying);
    }
    for (long id : notPorts) {
      excerpt.add(id);
      Pipeline.recipe(resources.get(id)).reads().forEach(source -> excerpt.add(source.id()));
    }
    return excerpt;
  }

  private void index(long id) {
    Resource resource = resources.get(id);
    if (resource != null && resource.kind() != Kind.PORT) {
      notPorts.add(id);
    }
    sitesOfPort(resource).forEach(site -> portsAt(site).add(id));
  }

  private static boolean listens(@Nullable Resource resource) {
    return resource != null && Audience.has(resource);
  }

  private LongSet portsAt(Site site) {
    return portsBySwitch
        .computeIfAbsent(site.switchKey(), _ -> new HashMap<>())
        .computeIfAbsent(site, _ -> new LongOpenHashSet());
  }

  private static List<Site> sitesOfPort(@Nullable Resource resource) {
    return resource == null || resource.kind() != Kind.PORT
        ? List.of()
        : Pipeline.recipe(resource).sites();
  }
}
