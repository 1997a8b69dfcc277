package dev.tern.pipeline;

import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.pipeline.Audience.Hosts;
import dev.tern.pipeline.Audience.Member;
import dev.tern.pipeline.Audience.Part;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Audience}s of one tenant's networks. They are kept by network and switch, so the work
 * for a part depends on what it lists, and not on the size of its network or tenant.
 */
public final class Audiences {
  private enum Scope {
    SPAN,
    NETWORK,
    SUBNET,
    SWITCH
  }

  /**
   * Names a part.
   *
   * @param key its subnet's or its switch's
   */
  private record Place(Scope scope, int network, int key) {
    static final Place SPAN = new Place(Scope.SPAN, Resource.NO_KEY, Resource.NO_KEY);

    static final Comparator<Place> ORDER =
        Comparator.comparingInt(Place::network)
            .thenComparing(Place::scope)
            .thenComparingInt(Place::key);
  }

  /** A network's listeners on one switch. */
  private static final class Host {
    private static final Comparator<Member> ORDER =
        Comparator.<Member>comparingInt(member -> member.port().key())
            .thenComparingInt(member -> member.at().seat());

    final SortedSet<Member> members = new TreeSet<>(ORDER);
    int open;
  }

  /** A subnet that has announcers. */
  private record Asked(SubnetRecipe.Segment subnet, int announcers) {}

  private static final class OnNetwork {
    final Int2ObjectSortedMap<Host> hosts = new Int2ObjectAVLTreeMap<>();
    final Int2ObjectSortedMap<Asked> asked = new Int2ObjectAVLTreeMap<>();

    Hosts hosts(ToIntFunction<Host> copies) {
      var tunnelIps = new ArrayList<Integer>();
      int sum = 0;
      for (Host host : hosts.values()) {
        int some = copies.applyAsInt(host);
        if (some > 0) {
          tunnelIps.add(host.members.getFirst().at().tunnelIp());
          sum += some;
        }
      }
      return Hosts.of(tunnelIps, sum);
    }
  }

  private final Int2ObjectMap<OnNetwork> networks = new Int2ObjectOpenHashMap<>(2);

  /** The networks that have announcers. The first has the rule that lists the span. */
  private final SortedSet<Integer> announcing = new TreeSet<>();

  /** How many bindings each tunnel address of the span has. */
  private final Int2IntSortedMap span = new Int2IntAVLTreeMap();

  private int tenant;

  /** The parts that the edit may change, as they were. */
  private @Nullable SortedMap<Place, @Nullable Part> were;

  /** Takes all the resources of one tenant. */
  public Audiences(Collection<? extends Resource> resources, Facts facts) {
    resources.forEach(resource -> count(resource, facts, 1));
  }

  /** The same, for what is never edited. It takes less time if nobody listens. */
  public static Audiences among(Collection<? extends Resource> resources, Facts facts) {
    return new Audiences(resources.stream().anyMatch(Audience::has) ? resources : List.of(), facts);
  }

  /** The parts of one network, without those of the switches that are not wanted. */
  public List<Part> of(int network, IntPredicate switches) {
    OnNetwork on = networks.get(network);
    if (on == null) {
      return List.of();
    }
    var places = new ArrayList<Place>();
    if (!announcing.isEmpty() && announcing.getFirst() == network) {
      places.add(Place.SPAN);
    }
    places.add(new Place(Scope.NETWORK, network, Resource.NO_KEY));
    on.asked.keySet().forEach(key -> places.add(new Place(Scope.SUBNET, network, key)));
    on.hosts
        .keySet()
        .intStream()
        .filter(switches)
        .forEach(key -> places.add(new Place(Scope.SWITCH, network, key)));
    return places.stream().map(place -> Objects.requireNonNull(part(place))).toList();
  }

  /**
   * Begins an edit, in which each resource that changes, or whose facts do, is first {@linkplain
   * #count taken out} as it was. Only then are they counted as they are.
   */
  public void beginEdit() {
    were = new TreeMap<>(Place.ORDER);
  }

  /** Hands over each part that the edit has changed, as it was and as it is. */
  public void endEdit(BiConsumer<Recipe, Recipe> changed) {
    Objects.requireNonNull(were)
        .forEach(
            (place, was) -> {
              Part is = part(place);
              if (!Objects.equals(was, is)) {
                changed.accept(
                    was == null ? Pipeline.NO_RULES : was, is == null ? Pipeline.NO_RULES : is);
              }
            });
    were = null;
  }

  /** Adds a resource, or with -1 takes it out. */
  public void count(Resource resource, Facts facts, int step) {
    for (Port.Binding at : resource.bindings()) {
      int bindings = span.get(at.tunnelIp()) + step;
      if (bindings == 0 || bindings == step) {
        touch(Place.SPAN);
      }
      if (bindings == 0) {
        span.remove(at.tunnelIp());
      } else {
        span.put(at.tunnelIp(), bindings);
      }
    }
    if (Audience.has(resource) && resource instanceof Port port) {
      tenant = port.tenant();
      countListener(
          port, (SubnetRecipe.Segment) facts.readBy(Pipeline.recipe(port)).getFirst(), step);
    }
  }

  private void countListener(Port port, SubnetRecipe.Segment subnet, int step) {
    int network = subnet.network();
    touch(new Place(Scope.NETWORK, network, Resource.NO_KEY));
    OnNetwork on = networks.computeIfAbsent(network, _ -> new OnNetwork());
    for (Port.Binding at : port.bindings()) {
      if (!port.sources().contains(at)) {
        touch(new Place(Scope.SWITCH, network, at.switchKey()));
        Host host = on.hosts.computeIfAbsent(at.switchKey(), _ -> new Host());
        var member = new Member(port, at, subnet);
        var _ = step > 0 ? host.members.add(member) : host.members.remove(member);
        host.open += port.link().open() ? step : 0;
        if (host.members.isEmpty()) {
          on.hosts.remove(at.switchKey());
        }
      }
    }
    if (Audience.announces(port)) {
      touch(Place.SPAN);
      touch(new Place(Scope.SUBNET, network, port.subnet()));
      on.asked.compute(
          port.subnet(),
          (_, old) -> {
            int announcers = (old == null ? 0 : old.announcers) + step;
            return announcers == 0 ? null : new Asked(subnet, announcers);
          });
      var _ = on.asked.isEmpty() ? announcing.remove(network) : announcing.add(network);
    }
    if (on.hosts.isEmpty()) {
      networks.remove(network);
    }
  }

  private void touch(Place place) {
    if (were != null && !were.containsKey(place)) {
      were.put(place, part(place));
    }
  }

  private @Nullable Part part(Place place) {
    OnNetwork on = networks.get(place.network);
    return switch (place.scope) {
      case SPAN ->
          announcing.isEmpty()
              ? null
              : new Audience.Agents(tenant, Hosts.of(List.copyOf(span.keySet()), span.size()));
      case NETWORK ->
          on == null
              ? null
              : new Audience.Everywhere(
                  tenant,
                  place.network,
                  on.hosts(host -> host.members.size()),
                  on.hosts(host -> host.open),
                  !on.asked.isEmpty());
      case SUBNET -> {
        Asked asked = on == null ? null : on.asked.get(place.key);
        yield asked == null ? null : new Audience.AskingGateway(tenant, asked.subnet);
      }
      case SWITCH -> {
        Host host = on == null ? null : on.hosts.get(place.key);
        yield host == null ? null : new Audience.Here(List.copyOf(host.members));
      }
    };
  }
}
