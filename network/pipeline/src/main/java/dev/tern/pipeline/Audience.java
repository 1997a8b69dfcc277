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
import java.util.List;
import java.util.stream.Stream;

/**
 * Who gets the {@link Floods} of one network. These are the only rules that depend on many
 * resources. They come in parts, and a part's rules are out of date just when it is no longer
 * equal. {@link Audiences} makes them.
 */
public final class Audience {
  /** A flood of at most so many copies costs about what unicast does, and has no limit. */
  static final int FEW_COPIES = 16;

  /** Only these have recipes here. */
  public sealed interface Part extends Recipe {
    /** About how much memory it keeps alive. */
    int bytes();
  }

  /** The port's revision does not count, since a change of that alone comes to no audience. */
  record Member(Port port, Port.Binding at, SubnetRecipe.Segment subnet) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Member member
          && at.equals(member.at)
          && subnet.equals(member.subnet)
          && port.at(port.ip(), member.port.revision()).equals(member.port);
    }

    @Override
    public int hashCode() {
      return port.key();
    }
  }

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

  /**
   * Where one kind of frame goes.
   *
   * @param copies what the agent charges for it, or 0. It is rounded up to a power of two, so that
   *     few ports change it
   */
  record Hosts(List<Integer> tunnelIps, int copies) {
    static Hosts of(List<Integer> tunnelIps, int copies) {
      return new Hosts(
          tunnelIps, copies <= FEW_COPIES ? 0 : Integer.highestOneBit(copies - 1) << 1);
    }

    Rule rule(Table table, int priority, Match frames) {
      var actions = new ArrayList<Action>();
      if (copies > 0) {
        actions.add(Asking.handOver(ByteBuffer.allocate(Integer.BYTES).putInt(copies).array()));
      }
      actions.add(Register.QUESTION.set(0));
      for (int ip : tunnelIps) {
        actions.add(Action.set(MatchField.TUN_DST, Packets.unsigned(ip)));
        actions.add(Table.TO_HOST.call());
      }
      return table.rule(priority, copies > 0 ? frames.and(Register.HUSHED.is(0)) : frames, actions);
    }
  }

  /** The agents of the whole span. All networks share the list, so a new switch alters one rule. */
  record Agents(int tenant, Hosts span) implements Part {
    @Override
    public List<UniversalRule> spanRules(List<Fact> facts) {
      return Pipeline.shared(
          tenant, Stream.of(span.rule(Table.AGENTS, 0, Register.GROUP.is(tenant))));
    }

    @Override
    public int mostShared() {
      return 1;
    }

    @Override
    public int bytes() {
      return 96 + 24 * span.tunnelIps.size();
    }
  }

  record Everywhere(int tenant, int network, Hosts all, Hosts open, boolean announced)
      implements Part {
    @Override
    public List<UniversalRule> spanRules(List<Fact> facts) {
      Match own = NETWORK.is(network);
      var rules =
          new ArrayList<>(
              List.of(
                  Resolution.onNetwork(network),
                  all.rule(Table.FLOOD, 2, own.and(Floods.FOR_LISTENERS))));
      if (!open.tunnelIps.isEmpty()) {
        rules.add(open.rule(Table.FLOOD, 0, own));
      }
      if (announced) {
        rules.add(
            Table.FLOOD.rule(
                2,
                own.and(Floods.FOR_AGENTS).and(Register.DIFFERENT.is(0)),
                new Action.Clone(List.of(Register.GROUP.set(tenant), Table.AGENTS.call()))));
        rules.add(Resolution.routing(network));
        rules.add(Resolution.formerlyShared(network));
      }
      return Pipeline.shared(tenant, rules.stream());
    }

    @Override
    public int mostShared() {
      return 6;
    }

    @Override
    public int bytes() {
      return 256 + 24 * (all.tunnelIps.size() + open.tunnelIps.size());
    }
  }

  /**
   * The gateway of a subnet with announcers asks for addresses. With no router, it does so only for
   * {@link Resolution#formerlyShared}.
   */
  record AskingGateway(int tenant, SubnetRecipe.Segment subnet) implements Part {
    @Override
    public List<UniversalRule> spanRules(List<Fact> facts) {
      return Pipeline.shared(tenant, Stream.of(Resolution.asking(subnet)));
    }

    @Override
    public int mostShared() {
      return 1;
    }

    @Override
    public int bytes() {
      return 128;
    }
  }

  record Here(List<Member> members) implements Part {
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
