package dev.tern.config.store;

import dev.tern.config.field.ResourceName;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Tenant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tenants that have had one name, and which of them reverts have made of which. */
final class TenantLine {
  private final String name;
  private final Past past;

  /** Their deletions and creations, the latest first. */
  private final List<Former> events = new ArrayList<>();

  private final Set<Integer> keys = new HashSet<>();
  private final Map<Integer, Former> creations = new HashMap<>();

  /** For each that was deleted, the external networks that named it until then. */
  private final Map<Integer, List<ExternalNetwork>> networksLeft = new HashMap<>();

  /** Those of the group that is being undone, by key. */
  private final Map<Integer, ExternalNetwork> networksInGroup = new TreeMap<>();

  private final List<Integer> deletedInGroup = new ArrayList<>();

  /** So many of the events came after the latest leap. */
  private int sure = Integer.MAX_VALUE;

  /** What a finished one has seen. */
  record Seen(List<Former> events, int sure, Map<Integer, List<ExternalNetwork>> networksLeft) {}

  TenantLine(String name, Catalog now, Past past) {
    this.name = name;
    this.past = past;
    Stream.ofNullable(now.find(ResourceName.ofTenant(name))).forEach(it -> keys.add(it.key()));
  }

  void undo(Former former) {
    Resource old = former.resource();
    if (old instanceof ExternalNetwork network) {
      networksInGroup.putIfAbsent(network.key(), network);
    } else if (old instanceof Tenant && old.name().equals(name) && keys.add(old.key())) {
      deletedInGroup.add(old.key());
      add(former);
    } else if (old == null
        && former.kind() == Kind.TENANT
        && keys.contains(former.key())
        && creations.putIfAbsent(former.key(), former) == null) {
      add(former);
    }
  }

  private void add(Former event) {
    past.hold(event.heapBytes());
    events.add(event);
  }

  /** A deletion writes the networks that name its tenant, in no fixed order. */
  void groupUndone() {
    for (int tenant : deletedInGroup) {
      networksLeft.put(
          tenant,
          networksInGroup.values().stream()
              .filter(each -> each.tenants() != null && each.isOpenTo(tenant))
              .toList());
    }
    deletedInGroup.clear();
    networksInGroup.clear();
  }

  List<ExternalNetwork> networksLeftBy(int tenant) {
    return networksLeft.getOrDefault(tenant, List.of());
  }

  void leap() {
    sure = Math.min(sure, events.size());
  }

  boolean hasLeapt() {
    return sure != Integer.MAX_VALUE;
  }

  /** Goes on with one that began at the group which this has reached. */
  void undo(Seen earlier) {
    networksLeft.putAll(earlier.networksLeft);
    earlier.events.stream().limit(earlier.sure).forEach(this::undo);
    if (earlier.sure != Integer.MAX_VALUE) {
      leap();
      earlier.events.stream().skip(earlier.sure).forEach(this::undo);
    }
  }

  Seen seen() {
    return new Seen(List.copyOf(events), sure, Map.copyOf(networksLeft));
  }

  /** The tenants that reverts have made. */
  Stream<Integer> heirs() {
    return creations.keySet().stream().filter(key -> forerunnerOf(key) != null);
  }

  private @Nullable Integer forerunnerOf(int key) {
    Former creation = creations.get(key);
    return creation == null || creation.heirOf() == Resource.NO_KEY ? null : creation.heirOf();
  }

  /** The earliest that a tenant is known to have come of by reverts, or itself. */
  int originOf(int key) {
    return Stream.iterate(key, Objects::nonNull, this::forerunnerOf)
        .limit(1L + creations.size())
        .toList()
        .getLast();
  }

  /** How the tenant was made, if that lies in what has been read. */
  @Nullable Former creationOf(int key) {
    return creations.get(key);
  }

  /** The latest deletion of one of these, or null if a leap may hide that. */
  @Nullable Former lastDeletion(Set<Integer> tenants) {
    return events.stream()
        .limit(sure)
        .filter(each -> each.resource() instanceof Tenant && tenants.contains(each.key()))
        .findFirst()
        .orElse(null);
  }
}
