package dev.tern.cli.parts;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.config.field.Limits;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Schema;
import dev.tern.model.Kind;
import dev.tern.node.Json;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Operations that are too many for one change, in an order in which they can be saved a part at a
 * time, and the places where a part may end. It depends on the operations alone, so a repeated
 * command finds the same parts.
 *
 * <p>Nothing moves across a delete with cascade. Between two of those, the operations on one name
 * stay together and in order; what is written comes after what it refers to, and what ends up
 * deleted comes last. {@link SharedValues} are named no later than any is left out.
 */
public final class Parts {
  private static final int CHANGE_BYTES = (8 << 20) - "{\"ops\":[]}".length();
  private static final int PART_BYTES = 4 << 20;

  private final List<ObjectNode> ops = new ArrayList<>();

  /** The places that no part may end at, since an operation before needs one after. */
  private final BitSet tied = new BitSet();

  /** The places between operations that are best saved in one part, and those on either side. */
  private final BitSet amid = new BitSet();

  private final BitSet around = new BitSet();

  /** The size of the operations before each place. */
  private final long[] bytes;

  private final SegmentAddresses segments;

  public Parts(List<ObjectNode> given) {
    segments = new SegmentAddresses(given);
    Map<ResourceName, List<ObjectNode>> stretch = new LinkedHashMap<>();
    for (ObjectNode op : given) {
      if (op.path("cascade").asBoolean(false)) {
        arrange(stretch);
        stretch.clear();
        ops.add(op);
      } else {
        stretch.computeIfAbsent(ResourceFinder.nameOf(op), _ -> new ArrayList<>()).add(op);
      }
    }
    arrange(stretch);
    bytes = new long[ops.size() + 1];
    for (int i = 0; i < ops.size(); i++) {
      bytes[i + 1] = bytes[i] + size(ops.get(i));
    }
  }

  public static boolean fitOneChange(List<ObjectNode> ops) {
    return ops.size() <= Limits.OPERATIONS_PER_CHANGE
        && ops.stream().mapToLong(Parts::size).sum() <= CHANGE_BYTES + 1;
  }

  /** With its comma. */
  private static int size(JsonNode op) {
    return Json.MAPPER.writeValueAsBytes(op).length + 1;
  }

  public List<ObjectNode> ops() {
    return ops;
  }

  /**
   * The part, told not to allocate what the operations from this place on name.
   *
   * @param onSegments whether that includes provider networks, which needs feature level 10
   */
  public List<ObjectNode> avoidingLater(List<ObjectNode> part, int from, boolean onSegments) {
    return new LaterValues(
            ops.subList(from, ops.size()), onSegments ? segments : new SegmentAddresses(List.of()))
        .avoidedIn(part);
  }

  /** Throws if some operations must go together, and no change can hold them. */
  public void requirePossible() {
    for (int from = 0; from < ops.size(); from = soonestEnd(from)) {
      if (!fitOneChange(ops.subList(from, soonestEnd(from)))) {
        throw new IllegalArgumentException(
            ResourceFinder.nameOf(ops.get(from))
                + " and the "
                + (soonestEnd(from) - from - 1)
                + " operations that it depends on are too large for one change; save such security"
                + " groups without their rules first, and then the rules, a file for each part");
      }
    }
  }

  public int soonestEnd(int from) {
    return tied.nextClearBit(from + 1);
  }

  /** Where a part of about so many operations ends: between two tenants, if it can. */
  public int end(int from, int most) {
    int latest = soonestEnd(from);
    int betweenTenants = 0;
    int best = 0;
    for (int to = latest;
        to <= ops.size() && to - from <= most && bytes[to] - bytes[from] <= PART_BYTES;
        to = soonestEnd(to)) {
      latest = to;
      if (to == ops.size()
          || around.get(to)
          || !owner(ops.get(to)).equals(owner(ops.get(to - 1)))) {
        betweenTenants = to;
        best = amid.get(to) ? best : to;
      }
    }
    return best != 0 ? best : betweenTenants != 0 ? betweenTenants : latest;
  }

  private static String owner(JsonNode op) {
    return ResourceFinder.nameOf(op).owner();
  }

  private void arrange(Map<ResourceName, List<ObjectNode>> stretch) {
    Comparator<ResourceName> order =
        Comparator.comparing(ResourceName::owner).thenComparing(ResourceName::kind);
    Map<ResourceName, List<ObjectNode>> written = new LinkedHashMap<>(stretch);
    written.values().removeIf(some -> ResourceFinder.is("delete", some.getLast()));
    Map<ResourceName, Integer> starts = new HashMap<>();
    Set<ResourceName> seen = new HashSet<>();
    Consumer<ResourceName> add =
        name -> {
          for (ResourceName next : afterItsNeeds(name, written, seen)) {
            starts.put(next, ops.size());
            addTogether(stretch.getOrDefault(next, List.of()));
          }
        };
    List<ResourceName> names =
        written.keySet().stream()
            .sorted(
                order
                    .thenComparing(it -> leavesOut(written, it, "ip", "external_ip"))
                    .thenComparing(it -> leavesOut(written, it, "ofport")))
            .toList();
    var shared = new SharedValues(written, segments);
    Set<ResourceName> concerned = new HashSet<>(shared.naming());
    concerned.addAll(shared.leaving());
    Set<ResourceName> together = toGoTogether(concerned, written);
    boolean allFit = fitOnePart(opsOn(together, written).toList());
    Set<String> heldBack = owners(allFit ? concerned : shared.leaving());
    if (!allFit) {
      // Tenants that only name values go first, and of the others, what names one.
      together =
          toGoTogether(
              shared.naming().stream()
                  .filter(name -> heldBack.contains(name.owner()))
                  .collect(Collectors.toSet()),
              written);
    }
    names.stream().filter(name -> !heldBack.contains(name.owner())).forEach(add);
    int from = ops.size();
    Set<ResourceName> foremost = withReferents(shared.namingPrefixes(), written);
    names.stream().filter(foremost::contains).forEach(add);
    Set<ResourceName> hindmost = allocatingOnSegments(written);
    names.stream().filter(together::contains).filter(name -> !hindmost.contains(name)).forEach(add);
    names.stream().filter(together::contains).forEach(add);
    if (ops.size() > from && fitOnePart(ops.subList(from, ops.size()))) {
      amid.set(from + 1, ops.size());
      around.set(from);
      around.set(ops.size());
    }
    names.forEach(add);
    starts.forEach(
        (name, start) ->
            neededOutOfOrder(name, written).stream()
                .map(needed -> starts.getOrDefault(needed, start))
                .filter(later -> later > start)
                .forEach(later -> tied.set(start + 1, later + 1)));
    stretch.keySet().stream()
        .filter(name -> !written.containsKey(name))
        .sorted(
            Comparator.comparing((ResourceName name) -> name.kind().inTenant())
                .thenComparing(ResourceName::tenant)
                .thenComparing(ResourceName::kind)
                .reversed())
        .forEach(name -> addTogether(stretch.getOrDefault(name, List.of())));
  }

  /** The provider networks' ports that leave their address out, and what refers to them. */
  private Set<ResourceName> allocatingOnSegments(Map<ResourceName, List<ObjectNode>> written) {
    Predicate<ResourceName> allocates =
        name ->
            name.kind() == Kind.PORT
                && written.containsKey(name)
                && segments.isOnSegment(name)
                && leavesOut(written, name, "ip");
    return written.keySet().stream()
        .filter(
            name ->
                allocates.test(name)
                    || opsOn(List.of(name), written).flatMap(Parts::referents).anyMatch(allocates))
        .collect(Collectors.toSet());
  }

  private static Set<String> owners(Set<ResourceName> names) {
    return names.stream().map(ResourceName::owner).collect(Collectors.toSet());
  }

  /**
   * What is best saved in one change with some resources, since a change allocates nothing that it
   * names. That is their whole tenants if one part holds them, and otherwise what they need.
   */
  private static Set<ResourceName> toGoTogether(
      Set<ResourceName> some, Map<ResourceName, List<ObjectNode>> written) {
    Set<String> owners = owners(some);
    Set<ResourceName> whole =
        written.keySet().stream()
            .filter(name -> owners.contains(name.owner()))
            .collect(Collectors.toSet());
    if (fitOnePart(opsOn(whole, written).toList())) {
      return whole;
    }
    // What is saved already may lead to any of the subnets and routers.
    Set<ResourceName> ahead =
        withReferents(
            whole.stream()
                .filter(
                    name ->
                        some.contains(name)
                            || name.kind() == Kind.SUBNET
                            || name.kind() == Kind.ROUTER)
                .toList(),
            written);
    // A port that goes ahead must not be given the address of one that does not.
    Set<String> allocating =
        ahead.stream()
            .filter(
                name ->
                    name.kind() == Kind.PORT
                        && written.containsKey(name)
                        && leavesOut(written, name, "ip"))
            .map(ResourceName::owner)
            .collect(Collectors.toSet());
    ahead.addAll(
        withReferents(
            whole.stream()
                .filter(
                    name ->
                        name.kind() == Kind.PORT
                            && allocating.contains(name.owner())
                            && !leavesOut(written, name, "ip"))
                .toList(),
            written));
    return ahead;
  }

  private static boolean fitOnePart(List<ObjectNode> ops) {
    return ops.size() <= Limits.OPERATIONS_PER_CHANGE
        && ops.stream().mapToLong(Parts::size).sum() <= PART_BYTES;
  }

  private static Stream<ObjectNode> opsOn(
      Collection<ResourceName> names, Map<ResourceName, List<ObjectNode>> ops) {
    return names.stream().flatMap(name -> ops.getOrDefault(name, List.of()).stream());
  }

  /** The names, and all that their operations refer to, directly or not. */
  private static Set<ResourceName> withReferents(
      Collection<ResourceName> names, Map<ResourceName, List<ObjectNode>> ops) {
    Set<ResourceName> found = new HashSet<>(names);
    var open = new ArrayDeque<>(found);
    while (!open.isEmpty()) {
      opsOn(List.of(open.pop()), ops)
          .flatMap(Parts::referents)
          .filter(found::add)
          .forEach(open::add);
    }
    return found;
  }

  /** Such a resource goes after its like, or it could be given the value that one of them names. */
  private static boolean leavesOut(
      Map<ResourceName, List<ObjectNode>> written, ResourceName name, String... fields) {
    return !SharedValues.give(written.getOrDefault(name, List.of()), fields);
  }

  /**
   * The part, after the earlier operations on all that it refers to. A dry run saves none of those.
   */
  public List<ObjectNode> withWhatItNeeds(int from, int to) {
    Map<ResourceName, List<ObjectNode>> earlier =
        ops.subList(0, from).stream().collect(Collectors.groupingBy(ResourceFinder::nameOf));
    Set<ResourceName> needed =
        withReferents(ops.subList(from, to).stream().flatMap(Parts::referents).toList(), earlier);
    return Stream.concat(
            ops.subList(0, from).stream().filter(op -> needed.contains(ResourceFinder.nameOf(op))),
            ops.subList(from, to).stream())
        .toList();
  }

  private static Stream<ResourceName> referents(ObjectNode op) {
    String tenant = ResourceFinder.composed(op.path("tenant"));
    return Schema.of(ResourceFinder.nameOf(op).kind()).references().entrySet().stream()
        .flatMap(
            field ->
                op.findValues(field.getKey()).stream()
                    .flatMap(value -> value.isArray() ? value.valueStream() : Stream.of(value))
                    .map(
                        name ->
                            new ResourceName(
                                field.getValue(),
                                field.getValue().inTenant() ? tenant : "",
                                ResourceFinder.composed(name))));
  }

  private void addTogether(List<ObjectNode> some) {
    tied.set(ops.size() + 1, ops.size() + some.size());
    ops.addAll(some);
  }

  /** The names not yet seen that this one leads to, each after its own, and then itself. */
  private static List<ResourceName> afterItsNeeds(
      ResourceName first, Map<ResourceName, List<ObjectNode>> written, Set<ResourceName> seen) {
    record Visit(ResourceName name, Iterator<ResourceName> left) {}
    List<ResourceName> done = new ArrayList<>();
    var path = new ArrayDeque<Visit>();
    if (seen.add(first)) {
      path.push(new Visit(first, neededOutOfOrder(first, written).iterator()));
    }
    while (!path.isEmpty()) {
      Iterator<ResourceName> left = path.getFirst().left;
      if (!left.hasNext()) {
        done.add(path.pop().name);
        continue;
      }
      ResourceName next = left.next();
      if (seen.add(next)) {
        path.push(new Visit(next, neededOutOfOrder(next, written).iterator()));
      }
    }
    return done;
  }

  /**
   * What sorting by owner and kind does not put first: the groups that a group names, and the
   * tenants that an external network lists.
   */
  private static List<ResourceName> neededOutOfOrder(
      ResourceName name, Map<ResourceName, List<ObjectNode>> written) {
    return written.getOrDefault(name, List.of()).stream()
        .filter(_ -> name.kind() == Kind.SECURITY_GROUP || name.kind() == Kind.EXTERNAL_NETWORK)
        .flatMap(Parts::referents)
        .filter(other -> other.kind() == (name.kind().inTenant() ? name.kind() : Kind.TENANT))
        .filter(written::containsKey)
        .toList();
  }
}
