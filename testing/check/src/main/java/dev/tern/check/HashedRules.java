package dev.tern.check;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * One tenant's rules at one group, as hashes of their text. A switch in the span holds the common
 * rules, less those that it replaces, plus its own.
 */
final class HashedRules {
  /** Told of each switch on which two versions differ. */
  interface Difference {
    void on(int switchKey, long digestChange, long usesChange, int added, int deleted);
  }

  private static final class Exceptions {
    final LongArrayList own = new LongArrayList();
    final LongArrayList replaced = new LongArrayList();
    long digest;
    long uses;
  }

  private final LongOpenHashSet common = new LongOpenHashSet();
  private final Int2ObjectMap<Exceptions> span = new Int2ObjectOpenHashMap<>();
  private long commonDigest;
  private long commonUses;

  void addToSpan(int switchKey) {
    span.computeIfAbsent(switchKey, _ -> new Exceptions());
  }

  /** The same span, with no rules. */
  HashedRules spanAlone() {
    var empty = new HashedRules();
    span.keySet().forEach(empty::addToSpan);
    return empty;
  }

  void addCommon(long rule, long uses) {
    if (common.add(rule)) {
      commonDigest += rule;
      commonUses += uses;
    }
  }

  void forEachInSpan(IntConsumer switchKeys) {
    span.keySet().forEach(switchKeys);
  }

  boolean hasSpan() {
    return !span.isEmpty();
  }

  boolean spans(int switchKey) {
    return span.containsKey(switchKey);
  }

  void addOwn(int switchKey, long rule, long uses) {
    Exceptions exceptions = span.get(switchKey);
    exceptions.own.add(rule);
    exceptions.digest += rule;
    exceptions.uses += uses;
  }

  void replace(int switchKey, long commonRule, long ownRule) {
    if (commonRule != ownRule) {
      Exceptions exceptions = span.get(switchKey);
      exceptions.replaced.add(commonRule);
      exceptions.digest -= commonRule;
      addOwn(switchKey, ownRule, 0);
    }
  }

  void compareWith(HashedRules before, Difference difference) {
    int newCommon = commonButNotIn(before);
    int oldCommon = before.commonButNotIn(this);
    var switches = new IntOpenHashSet(span.keySet());
    switches.addAll(before.span.keySet());
    switches.forEach(
        (int key) -> {
          long digestChange = digestOn(key) - before.digestOn(key);
          if (digestChange != 0) {
            difference.on(
                key,
                digestChange,
                usesOn(key) - before.usesOn(key),
                countNotIn(before, key, newCommon),
                before.countNotIn(this, key, oldCommon));
          }
        });
  }

  private long digestOn(int switchKey) {
    Exceptions exceptions = span.get(switchKey);
    return exceptions == null ? 0 : commonDigest + exceptions.digest;
  }

  private long usesOn(int switchKey) {
    Exceptions exceptions = span.get(switchKey);
    return exceptions == null ? 0 : commonUses + exceptions.uses;
  }

  private int commonButNotIn(HashedRules other) {
    return (int) common.longStream().filter(rule -> !other.common.contains(rule)).count();
  }

  /** How many of this version's rules on a switch the other version lacks there. */
  private int countNotIn(HashedRules other, int switchKey, int commonOnlyHere) {
    Exceptions here = span.get(switchKey);
    Exceptions there = other.span.get(switchKey);
    if (here == null) {
      return 0;
    }
    if (there == null) {
      return common.size() - here.replaced.size() + here.own.size();
    }
    if (here.digest == there.digest) {
      return commonOnlyHere;
    }
    // Only the rules that the switch has an exception for need be looked at.
    var lacking = new LongOpenHashSet();
    List.of(here.own, here.replaced, there.own, there.replaced).forEach(lacking::addAll);
    lacking.removeIf((long rule) -> !common.contains(rule) || other.common.contains(rule));
    int unexcepted = commonOnlyHere - lacking.size();
    there.replaced.longStream().filter(common::contains).forEach(lacking::add);
    here.replaced.forEach((long rule) -> lacking.remove(rule));
    lacking.addAll(here.own);
    there.own.forEach((long rule) -> lacking.remove(rule));
    return unexcepted + lacking.size();
  }
}
