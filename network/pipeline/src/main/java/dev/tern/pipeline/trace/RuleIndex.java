package dev.tern.pipeline.trace;

import dev.tern.model.Resource;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.Cause;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.PlainCompiler;
import dev.tern.universal.Seat;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rule that a packet meets, and keeps only eight bytes for each of a tenant's rules: a
 * hash of the fields that it matches exactly, and its resource. A look-up compiles again the
 * resources whose hashes fit the packet.
 */
final class RuleIndex {
  /** A rule on a switch. Base rules have no cause. */
  record Entry(Rule rule, @Nullable Cause cause) {}

  /** One resource's rules in one table of one switch. */
  private record Part(int resource, int switchKey, List<Entry> entries) {}

  /** No switch has this key. */
  private static final int ANY_SWITCH = Resource.NO_KEY;

  private static final long RESOURCE_BITS = (1 << 24) - 1;

  private static final Map<Integer, List<Entry>> BASE =
      Pipeline.BASE.stream()
          .map(rule -> new Entry(decode(rule.on(ANY_SWITCH)), null))
          .collect(Collectors.groupingBy(entry -> entry.rule().table()));

  private final PlainCompiler compiler;
  private final List<Resource> resources = new ArrayList<>();

  /** Sorted. Each ends in its resource's place among the {@link #resources}. */
  private final LongArrayList hashes = new LongArrayList();

  private final Map<Integer, Set<List<MatchField>>> exactFieldsInTable = new HashMap<>();
  private final Map<Integer, List<Seat>> seatsOfSwitch = new HashMap<>();

  /** A security group is tried many times in a row. */
  private final Map<Integer, Part> lastInTable = new HashMap<>();

  /** It has only the base rules, until some of these resources are added. */
  RuleIndex(Collection<? extends Resource> tenant) {
    compiler = new PlainCompiler(tenant);
  }

  void add(List<? extends Resource> more) {
    if (!more.isEmpty()) {
      more.forEach(this::index);
      Arrays.sort(hashes.elements(), 0, hashes.size());
    }
  }

  List<Seat> seatsOn(int switchKey) {
    return seatsOfSwitch.getOrDefault(switchKey, List.of());
  }

  @Nullable Entry find(int switchKey, int table, Packet packet) {
    Stream<Entry> own =
        exactFieldsInTable.getOrDefault(table, Set.of()).stream()
            .flatMap(
                fields ->
                    Stream.of(ANY_SWITCH, switchKey)
                        .map(where -> hash(where, table, fields, packet::get)))
            .flatMapToInt(this::resourcesWith)
            .sorted()
            .distinct()
            .mapToObj(resource -> part(resource, switchKey, table))
            .flatMap(List::stream);
    return Stream.concat(BASE.getOrDefault(table, List.of()).stream(), own)
        .filter(each -> packet.meets(each.rule().match()))
        .max(Comparator.comparingInt(each -> each.rule().priority()))
        .orElse(null);
  }

  private void index(Resource resource) {
    Map<EncodedRule, Match> matches = new HashMap<>();
    LongSet own = new LongOpenHashSet();
    compiler.rulesOf(
        resource,
        (universal, _) -> {
          // A located rule has the same match on every switch.
          int where =
              universal instanceof UniversalRule.Local local ? local.switchKey() : ANY_SWITCH;
          EncodedRule rule = Objects.requireNonNull(universal.on(where));
          Match match = matches.computeIfAbsent(rule, _ -> decode(rule).match());
          List<MatchField> fields =
              match.terms().stream()
                  .filter(term -> term.mask() == term.field().fullMask())
                  .map(Match.Term::field)
                  .toList();
          exactFieldsInTable.computeIfAbsent(rule.table(), _ -> new HashSet<>()).add(fields);
          own.add(hash(where, rule.table(), fields, match::value) | resources.size());
          Seat seat = Seat.givenBy(rule);
          if (seat != null) {
            seatsOfSwitch.computeIfAbsent(where, _ -> new ArrayList<>()).add(seat);
          }
        });
    hashes.addAll(own);
    resources.add(resource);
  }

  private static long hash(
      int switchKey, int table, List<MatchField> fields, ToLongFunction<MatchField> value) {
    long hash = HashCommon.murmurHash3((long) switchKey << Integer.SIZE | table);
    for (MatchField field : fields) {
      hash = HashCommon.murmurHash3(hash + value.applyAsLong(field));
    }
    return hash & ~RESOURCE_BITS;
  }

  private IntStream resourcesWith(long hash) {
    int found = Arrays.binarySearch(hashes.elements(), 0, hashes.size(), hash);
    return Arrays.stream(hashes.elements(), found < 0 ? ~found : found, hashes.size())
        .takeWhile(each -> (each & ~RESOURCE_BITS) == hash)
        .mapToInt(each -> (int) (each & RESOURCE_BITS));
  }

  private List<Entry> part(int resource, int switchKey, int table) {
    Part last = lastInTable.get(table);
    if (last != null && last.resource == resource && last.switchKey == switchKey) {
      return last.entries;
    }
    List<Entry> entries = new ArrayList<>();
    compiler.rulesOf(
        resources.get(resource),
        key -> key == switchKey,
        (universal, cause) -> {
          EncodedRule rule = universal.on(switchKey);
          if (rule != null && rule.table() == table) {
            entries.add(new Entry(decode(rule), cause));
          }
        });
    lastInTable.put(table, new Part(resource, switchKey, entries));
    return entries;
  }

  private static Rule decode(@Nullable EncodedRule rule) {
    return Objects.requireNonNull(rule).decode().orElseThrow();
  }
}
