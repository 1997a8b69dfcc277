package dev.tern.config.store;

import dev.tern.config.field.ResourceName;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

  /** So many of the events came after the latest leap. */
  private int sure = Integer.MAX_VALUE;

  /** What a finished one has seen. */
  record Seen(List<Former> events, int sure) {}

  TenantLine(String name, Catalog now, Past past) {
    this.name = name;
    this.past = past;
    Stream.ofNullable(now.find(ResourceName.ofTenant(name))).forEach(it -> keys.add(it.key()));
  }

  void undo(Former former) {
    Resource old = former.resource();
    if (former.kind() == Kind.TENANT
        && (old == null
            ? keys.contains(former.key()) && creations.putIfAbsent(former.key(), former) == null
            : old.name().equals(name) && keys.add(old.key()))) {
      past.hold(former.heapBytes());
      events.add(former);
    }
  }

  void leap() {
    sure = Math.min(sure, events.size());
  }

  boolean hasLeapt() {
    return sure != Integer.MAX_VALUE;
  }

  /** Goes on with one that began at the group which this has reached. */
  void undo(Seen earlier) {
    earlier.events.stream().limit(earlier.sure).forEach(this::undo);
    if (earlier.sure != Integer.MAX_VALUE) {
      leap();
      earlier.events.stream().skip(earlier.sure).forEach(this::undo);
    }
  }

  Seen seen() {
    return new Seen(List.copyOf(events), sure);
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
        .filter(each -> each.resource() != null && tenants.contains(each.key()))
        .findFirst()
        .orElse(null);
  }
}
