package dev.tern.config;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resources by kind and name, in no order. A large configuration is mostly out of the processor's
 * cache, so this is an open table that keeps each hash beside its resource: a look-up reads no
 * resource but the one that it finds, and growing or removing reads none.
 */
final class NameTable {
  /** Seeded anew in each process, so that no tenant can choose names that collide. */
  private static final Hasher64 HASHER =
      Hashing.komihash5_0(ThreadLocalRandom.current().nextLong());

  private static final int KIND_BITS = Integer.SIZE - Integer.numberOfLeadingZeros(Kind.IDS);
  private static final int KIND_MASK = (1 << KIND_BITS) - 1;
  private static final int FEWEST_SLOTS = 8;

  /** The name's hash above the kind's number. A free slot has 0. */
  private int[] tags = new int[FEWEST_SLOTS];

  private @Nullable Resource[] resources = new Resource[FEWEST_SLOTS];
  private int size;

  @Nullable Resource find(Kind kind, String name) {
    int tag = tag(kind, name);
    for (int slot = home(tag); tags[slot] != 0; slot = after(slot)) {
      if (tags[slot] == tag && at(slot).name().equals(name)) {
        return resources[slot];
      }
    }
    return null;
  }

  int slots() {
    return tags.length;
  }

  Stream<Resource> of(Kind kind) {
    return IntStream.range(0, tags.length)
        .filter(slot -> (tags[slot] & KIND_MASK) == number(kind))
        .mapToObj(this::at);
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** The name must be free. */
  void add(Resource resource) {
    if (++size > tags.length / 4 * 3) {
      resize(tags.length * 2);
    }
    place(tag(resource.kind(), resource.name()), resource);
  }

  /** Takes out the very object that was added. */
  @SuppressWarnings("ReferenceEquality")
  void remove(Resource resource) {
    int tag = tag(resource.kind(), resource.name());
    int gap = home(tag);
    while (at(gap) != resource) {
      gap = after(gap);
    }
    int mask = tags.length - 1;
    for (int slot = after(gap); tags[slot] != 0; slot = after(slot)) {
      if (((slot - home(tags[slot])) & mask) >= ((slot - gap) & mask)) {
        tags[gap] = tags[slot];
        resources[gap] = resources[slot];
        gap = slot;
      }
    }
    tags[gap] = 0;
    resources[gap] = null;
    if (--size < tags.length / 8 && tags.length > FEWEST_SLOTS) {
      resize(tags.length / 2);
    }
  }

  private void resize(int slots) {
    int[] oldTags = tags;
    @Nullable Resource[] oldResources = resources;
    tags = new int[slots];
    resources = new Resource[slots];
    for (int slot = 0; slot < oldTags.length; slot++) {
      if (oldTags[slot] != 0) {
        place(oldTags[slot], requireNonNull(oldResources[slot]));
      }
    }
  }

  private void place(int tag, Resource resource) {
    int slot = home(tag);
    while (tags[slot] != 0) {
      slot = after(slot);
    }
    tags[slot] = tag;
    resources[slot] = resource;
  }

  private Resource at(int slot) {
    return requireNonNull(resources[slot]);
  }

  private int home(int tag) {
    return (tag >>> KIND_BITS) & (tags.length - 1);
  }

  private int after(int slot) {
    return (slot + 1) & (tags.length - 1);
  }

  private static int tag(Kind kind, String name) {
    return (int) HASHER.hashCharsToLong(name) << KIND_BITS | number(kind);
  }

  private static int number(Kind kind) {
    return kind.id() + 1;
  }
}
