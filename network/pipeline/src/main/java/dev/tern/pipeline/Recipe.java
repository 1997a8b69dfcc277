package dev.tern.pipeline;

import dev.tern.model.Extent;
import dev.tern.model.Kind;
import dev.tern.openflow.EncodedRule;
import dev.tern.universal.UniversalRule;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One resource's rules: what they depend on, where they go, and how to build them. A recipe is
 * cheap to make, and builds nothing until it is asked.
 *
 * <p>Rules see another resource only through the {@link Fact} that it offers. So they are out of
 * date just when their own resource changes, or a fact that they read.
 */
public interface Recipe extends Extent {
  /** Another resource of the same tenant. */
  record Source(Kind kind, int key) {
    public long id() {
      return id(kind, key);
    }

    /** Tells resources apart within a tenant, and orders them by kind and then by key. */
    @SuppressWarnings("EnumOrdinal")
    public static long id(Kind kind, int key) {
      return (long) kind.ordinal() << Integer.SIZE | key;
    }
  }

  /** What other resources' rules may know of a resource. Make it a record: facts are compared. */
  interface Fact {
    /** Another resource, whose fact a reader of this one gets next. That one leads no further. */
    default @Nullable Source leadsTo() {
      return null;
    }
  }

  /** Whose facts the rules are built from. */
  default List<Source> reads() {
    return List.of();
  }

  default @Nullable Fact offers() {
    return null;
  }

  /**
   * The rules for every switch of the tenant's span.
   *
   * @param facts one for each of {@link #reads}, in that order, each followed by the one that it
   *     leads to
   */
  List<UniversalRule> spanRules(List<Fact> facts);

  /** The rules that only the switch of one of the {@link #sites} needs. */
  default List<UniversalRule> localRules(Site site, List<Fact> facts) {
    return List.of();
  }

  /**
   * A security group's rules, for each switch that enforces it. They come in a fixed order, each
   * with the place of the first entry that yields it.
   */
  default Map<EncodedRule, Integer> enforcedRules() {
    return Collections.emptyMap();
  }

  /**
   * A recipe for comparing with another version of the resource. Each of the two may leave out the
   * same rules, if no fact can alter those.
   */
  default Recipe apartFrom(Recipe other) {
    return this;
  }

  /** The place of the entry that yields one of the {@link #spanRules}, for its {@link Cause}. */
  default int entryOf(int spanRule) {
    return 0;
  }
}
