package dev.tern.pipeline;

import static dev.tern.pipeline.core.Register.NETWORK;

import dev.tern.model.AddressPair;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.UniversalRule;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Who gets the {@link Floods} of one network. These are the only rules that depend on many
 * resources. They come in parts, and a part's rules are out of date just when it is no longer
 * equal.
 */
public final class Audience {
  /** A flood of at most so many copies costs about what unicast does, and has no limit. */
  static final int FEW_COPIES = 16;

  /** Stands for the switch of the part that the whole span has. */
  private static final int EVERYWHERE = Resource.NO_KEY;

  /** Only these have recipes here. */
  public sealed interface Part extends Recipe {
    /** About how much memory it keeps alive. */
    int bytes();
  }

  private record Member(Port port, Port.Binding at, SubnetRecipe.Segment subnet) {}

  private Audience() {}

  /** Whether the resource is among the audience of its network. */
  public static boolean has(Resource resource) {
    return resource instanceof Port port
        && port.link().listens()
        && port.enabled()
        && port.binding() != null;
  }

  /** Whether it may also answer for addresses that no port has, which the whole span must hear. */
  public static boolean announces(Resource resource) {
    return has(resource)
        && resource instanceof Port port
        && (port.link().open()
            || port.pairs().stream().anyMatch(pair -> pair.slot() == AddressPair.NO_SLOT));
  }

  /** The parts of all a tenant's networks, by their keys. */
  public static Map<Integer, SortedMap<Integer, Part>> among(
      Collection<? extends Resource> resources, Facts facts) {
    Map<Integer, List<Port>> ports = new TreeMap<>();
    for (Resource resource : resources) {
      if (has(resource) && resource instanceof Port port) {
        ports.computeIfAbsent(subnetOf(port, facts).network(), _ -> new ArrayList<>()).add(port);
      }
    }
    Map<Integer, SortedMap<Integer, Part>> parts = new TreeMap<>();
    ports.forEach((network, some) -> parts.put(network, of(some, facts, resources)));
    return parts;
  }

  /**
   * The parts of one network, by their switches.
   *
   * @param ports all of the network that the audience {@link #has}, in any order
   * @param tenant all its resources. They are read only if a port {@link #announces}
   */
  public static SortedMap<Integer, Part> of(
      List<Port> ports, Facts facts, Collection<? extends Resource> tenant) {
    SortedMap<Integer, Part> parts = new TreeMap<>();
    if (ports.isEmpty()) {
      return parts;
    }
    SortedMap<Integer, List<Member>> hosts = new TreeMap<>();
    SortedSet<SubnetRecipe.Segment> asked =
        new TreeSet<>(Comparator.comparingInt(subnet -> subnet.cidr().base()));
    for (Port port : ports.stream().sorted(Comparator.comparingInt(Port::key)).toList()) {
      SubnetRecipe.Segment subnet = subnetOf(port, facts);
      for (Port.Binding at : port.bindings()) {
        if (!port.sources().contains(at)) {
          hosts
              .computeIfAbsent(at.switchKey(), _ -> new ArrayList<>())
              .add(new Member(port, at, subnet));
        }
      }
      if (announces(port)) {
        asked.add(subnet);
      }
    }
    List<Member> all = hosts.values().stream().flatMap(List::stream).toList();
    List<Integer> span =
        asked.isEmpty()
            ? List.of()
            : tenant.stream()
                .flatMap(each -> each.bindings().stream())
                .map(Port.Binding::tunnelIp)
                .distinct()
                .sorted()
                .toList();
    parts.put(
        EVERYWHERE,
        new Everywhere(
            all.getFirst().port.tenant(),
            all.getFirst().subnet.network(),
            Hosts.of(all),
            Hosts.of(all.stream().filter(each -> each.port.link().open()).toList()),
            Hosts.of(span, span.size()),
            List.copyOf(asked)));
    hosts.forEach((switchKey, members) -> parts.put(switchKey, new Here(members)));
    return parts;
  }

  private static SubnetRecipe.Segment subnetOf(Port port, Facts facts) {
    return (SubnetRecipe.Segment) facts.readBy(Pipeline.recipe(port)).getFirst();
  }

  /**
   * Where one kind of frame goes.
   *
   * @param copies what the agent charges for it, or 0. It is rounded up to a power of two, so that
   *     few ports change it
   */
  private record Hosts(List<Integer> tunnelIps, int copies) {
    static Hosts of(List<Member> members) {
      return of(
          members.stream().map(each -> each.at.tunnelIp()).distinct().toList(), members.size());
    }

    static Hosts of(List<Integer> tunnelIps, int copies) {
      return new Hosts(
          tunnelIps, copies <= FEW_COPIES ? 0 : Integer.highestOneBit(copies - 1) << 1);
    }

    Rule rule(int priority, Match frames) {
      var actions = new ArrayList<Action>();
      if (copies > 0) {
        actions.add(Asking.handOver(ByteBuffer.allocate(Integer.BYTES).putInt(copies).array()));
      }
      actions.add(Register.QUESTION.set(0));
      for (int ip : tunnelIps) {
        actions.add(Action.set(MatchField.TUN_DST, Packets.unsigned(ip)));
        actions.add(Table.TO_HOST.call());
      }
      return Table.FLOOD.rule(
          priority, copies > 0 ? frames.and(Register.HUSHED.is(0)) : frames, actions);
    }
  }

  /**
   * @param asked the subnets whose gateways ask for addresses. With no router, one does so only for
   *     {@link Resolution#formerlyShared}
   */
  private record Everywhere(
      int tenant, int network, Hosts all, Hosts open, Hosts span, List<SubnetRecipe.Segment> asked)
      implements Part {
    @Override
    public List<UniversalRule> spanRules(List<Fact> facts) {
      Match own = NETWORK.is(network);
      var rules =
          new ArrayList<>(
              List.of(Resolution.onNetwork(network), all.rule(2, own.and(Floods.FOR_LISTENERS))));
      if (!open.tunnelIps.isEmpty()) {
        rules.add(open.rule(0, own));
      }
      if (!asked.isEmpty()) {
        rules.add(span.rule(2, own.and(Floods.FOR_AGENTS).and(Register.DIFFERENT.is(0))));
        rules.add(Resolution.routing(network));
        rules.add(Resolution.formerlyShared(network));
        asked.forEach(subnet -> rules.add(Resolution.asking(subnet)));
      }
      return Pipeline.shared(tenant, rules.stream());
    }

    @Override
    public int mostShared() {
      return 6 + asked.size();
    }

    @Override
    public int bytes() {
      return 256
          + 24 * (all.tunnelIps.size() + open.tunnelIps.size() + span.tunnelIps.size())
          + 96 * asked.size();
    }
  }

  private record Here(List<Member> members) implements Part {
    @Override
    public List<UniversalRule> spanRules(List<Fact> facts) {
      return List.of();
    }

    @Override
    public List<Site> sites() {
      return List.of(new Site(members.getFirst().at.switchKey(), List.of(), false));
    }

    @Override
    public List<UniversalRule> localRules(Site site, List<Fact> facts) {
      Member first = members.getFirst();
      int network = first.subnet.network();
      Match own = NETWORK.is(network);
      var rules = new ArrayList<Rule>();
      rules.add(
          Table.TO_HOST.rule(
              1,
              own.with(MatchField.TUN_DST, Packets.unsigned(first.at.tunnelIp())),
              new Action.Clone(List.of(Table.LISTENERS.call()))));
      rules.add(
          Table.LISTENERS.rule(
              0, own.and(Floods.MULTICAST), members.stream().map(Here::offer).toList()));
      List<Action> open =
          members.stream()
              .filter(each -> each.port.link().open())
              .map(each -> OpenPort.arrival(each.port, each.at))
              .toList();
      if (!open.isEmpty()) {
        rules.add(Table.LISTENERS.rule(0, own.and(Floods.UNICAST), open));
      }
      members.stream()
          .map(each -> each.subnet.cidr())
          .distinct()
          .forEach(cidr -> rules.add(Screening.subnet(network, cidr)));
      return Pipeline.local(first.port.tenant(), site, rules);
    }

    private static Action offer(Member member) {
      return new Action.Clone(
          List.of(
              Register.choose(member.port, member.at),
              Register.beginFiltering(/* inbound= */ true, member.port, member.at),
              Table.OFFER.call()));
    }

    @Override
    public int mostShared() {
      return 0;
    }

    @Override
    public int mostLocal() {
      return 3 + (int) members.stream().map(each -> each.subnet.cidr()).distinct().count();
    }

    @Override
    public int bytes() {
      return 64 + 128 * members.size();
    }
  }
}
