package dev.tern.input.balance;

import dev.tern.input.health.SwitchFitness;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Port;
import dev.tern.universal.CheckResults;
import dev.tern.universal.MemberCheck;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the last reviews have shown of one switch with members of balancers. */
final class HostHealth {
  /** The keys of those with a member here. */
  final IntSet balancers = new IntOpenHashSet(2);

  private SwitchFitness settled = SwitchFitness.UNKNOWN;
  private int fitFor;
  private int missedFor;

  /** Null unless it has shown that it is real. A simulated switch checks nobody. */
  private @Nullable IntSet results;

  /** Returns whether its members may now be judged otherwise. */
  @SuppressWarnings("UndefinedEquals") // Both are sets.
  boolean review(SwitchFitness fitness, @Nullable IntSet reported) {
    IntSet found = reported == null && results != null ? IntSet.of() : reported;
    fitFor = fitness == SwitchFitness.FIT ? Math.min(fitFor + 1, SwitchFitness.REVIEWS) : 0;
    missedFor = fitness.missedFor(missedFor);
    SwitchFitness now =
        Math.max(fitFor, missedFor) == SwitchFitness.REVIEWS ? fitness : SwitchFitness.UNKNOWN;
    boolean changed = now != settled || !Objects.equals(found, results);
    settled = now;
    results = found;
    return changed;
  }

  /** A member of which nothing is known stays as it is. */
  boolean findsDown(LoadBalancer balancer, LoadBalancer.Member member, Port.Binding seat) {
    if (settled != SwitchFitness.FIT) {
      return settled == SwitchFitness.LOST || member.down();
    }
    if (balancer.check() == null || results == null || results.contains(CheckResults.OFF)) {
      return false;
    }
    int check =
        MemberCheck.id(
            seat.seat(),
            member.end().place(),
            member.end().port(),
            balancer.key(),
            member.round(),
            member.isArrivingAt(seat));
    return member.down()
        ? !results.contains(CheckResults.of(check, true))
        : results.contains(CheckResults.of(check, false));
  }
}
