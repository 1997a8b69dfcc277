package dev.tern.pipeline;

import static dev.tern.pipeline.core.Register.INBOUND;
import static dev.tern.pipeline.core.Register.MEASURED;
import static dev.tern.pipeline.core.Register.REMOTE_GROUP;

import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import java.util.List;
import java.util.stream.Stream;

/**
 * An unfiltered port's fragments are tracked only if the other end is a filtered port. That end
 * needs the claims, and its datagrams are under the tracker's limits anyway. Looking an address up
 * leaves a {@link Register#REMOTE_GROUP} only for such a port.
 */
final class UnfilteredFragments {
  private UnfilteredFragments() {}

  static List<Rule> base() {
    Match undecided =
        Packets.IP.with(Fragment.YES).and(Register.FILTERED.is(0)).and(Register.FRAGMENTED.is(0));
    Match in = undecided.and(INBOUND.is(1));
    return List.of(
        Table.FILTER.rule(3, undecided.and(INBOUND.is(0)), Table.PARTNER.call()),
        // The agent may have cut some of these, and the tracker would not join those to the rest.
        Table.FILTER.rule(3, in.and(MEASURED.is(1)), Table.PASSED.call()),
        Table.FILTER.rule(
            3,
            in.and(MEASURED.is(0)),
            Register.GROUP.set(0),
            REMOTE_GROUP.set(0),
            Register.ADDRESS.copyFrom(MatchField.IP_SRC),
            Table.ADDRESSES.call(),
            Table.PARTNER.call()),
        Table.PARTNER.rule(1, REMOTE_GROUP.is(0), Table.PASSED.call()),
        Tracking.ofFragments(0, Match.ANY));
  }

  /** The actions of a rule that leads to the port by another address than its own. */
  static Action[] towards(Port port, Action... actions) {
    Stream<Action> group =
        port.securityGroups().stream().limit(port.filtered() ? 1 : 0).map(REMOTE_GROUP::set);
    return Stream.concat(group, Stream.of(actions)).toArray(Action[]::new);
  }
}
