package dev.tern.pipeline;

import static dev.tern.pipeline.PairHolders.AS_NOBODY;
import static dev.tern.pipeline.PairHolders.HOLDER;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.DIFFERENT;
import static dev.tern.pipeline.core.Register.IDENTITY;
import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.LOOKING;
import static dev.tern.pipeline.core.Register.NETWORK;
import static dev.tern.pipeline.core.Register.RIGHT;
import static dev.tern.pipeline.core.Register.ROUTER;
import static dev.tern.pipeline.core.Register.UNKNOWN;

import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import java.util.List;
import java.util.stream.Stream;

/**
 * What answers an address behind an appliance may go to another network than the one that it came
 * from. So a port also remembers the last of the {@link PairHolders} on the network to which its
 * router leads, and either of the two stands for the address.
 */
final class WaysBack {
  private static final Slice SECOND = IDENTITY.lowBits(Short.SIZE);
  private static final Slice LABELLED_SECOND = MatchField.CT_LABEL.slice(0, Short.SIZE);

  private WaysBack() {}

  static List<Rule> base() {
    return List.of(
        finding(
            Packets.IP,
            List.of(ADDRESS.copyFrom(MatchField.IP_DST)),
            MatchField.IP_SRC,
            MatchField.IP_DST),
        finding(
            Packets.IP6,
            Aliases.onNetwork(MatchField.IPV6_DST),
            MatchField.IPV6_SRC,
            MatchField.IPV6_DST),
        Table.NEXT_HOP.rule(3, LOOKING.is(1).and(ADDRESS.is(0)).and(Register.TRANSLATING.is(0))),
        Table.OTHER_WAY.rule(
            0,
            DIFFERENT.is(1),
            Steps.of(AS_NOBODY, DIFFERENT.copyFrom(UNKNOWN)),
            comparing(HOLDER)),
        Table.SAME_WAY.rule(
            0,
            UNKNOWN.is(0).withCtState(0, CtState.RELATED),
            Steps.of(List.of(Table.WAY_BACK.call()), comparing(SECOND)),
            Register.STORE.copyFrom(DIFFERENT),
            DIFFERENT.set(0)));
  }

  private static Action[] comparing(Slice holder) {
    return new Action[] {
      LEFT.set(0),
      RIGHT.set(0),
      LEFT.copyFrom(holder),
      RIGHT.copyFrom(LABELLED_SECOND),
      IDENTITY.set(0),
      Table.COMPARE.call()
    };
  }

  /** With no route, that is the port's own network. It arrived with that in the router's place. */
  private static Rule finding(
      Match family, List<Action> own, MatchField source, MatchField destination) {
    List<Action> route =
        Steps.keeping(
            Steps.of(own, Action.move(source, destination), LOOKING.set(1), Table.ROUTER.call()),
            destination.all(),
            ADDRESS.slice(),
            ROUTER.slice(),
            LOOKING.slice().field().all());
    List<Action> find =
        Stream.of(List.of(NETWORK.copyFrom(ROUTER)), route, AS_NOBODY)
            .flatMap(List::stream)
            .toList();
    return Table.WAY_BACK.rule(
        0,
        family,
        Steps.keeping(find, NETWORK.slice()),
        Action.move(HOLDER, SECOND),
        Action.set(HOLDER, 0));
  }
}
