package dev.tern.input.balance;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.InstallStatus;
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
  /** So many reviews must agree that it is lost, or back. */
  static final int REVIEWS = 5;

  /** What one review shows. */
  enum Contact {
    REACHED,
    LOST,
    UNKNOWN;

    /** Another cluster's switch runs as before, until it is adopted. */
    static Contact of(int switchKey, InstallStatus status) {
      LaggingSwitch entry = status.laggingByKey().get(switchKey);
      if (!status.knows(switchKey) || (entry != null && entry.foreignCluster() != 0)) {
        return UNKNOWN;
      }
      return entry != null && entry.condition() == LaggingSwitch.Condition.DOUBTFUL
          ? LOST
          : REACHED;
    }
  }

  /** The keys of those with a member here. */
  final IntSet balancers = new IntOpenHashSet(2);

  private Contact settled = Contact.UNKNOWN;
  private Contact latest = Contact.UNKNOWN;
  private int reviews;

  /** Null unless it has shown that it is real. A simulated switch checks nobody. */
  private @Nullable IntSet results;

  /** Returns whether its members may now be judged otherwise. */
  @SuppressWarnings("UndefinedEquals") // Both are sets.
  boolean review(Contact contact, @Nullable IntSet reported) {
    IntSet found = reported == null && results != null ? IntSet.of() : reported;
    reviews = contact == latest ? Math.min(reviews + 1, REVIEWS) : 1;
    latest = contact;
    Contact now = reviews == REVIEWS ? contact : Contact.UNKNOWN;
    boolean changed = now != settled || !Objects.equals(found, results);
    settled = now;
    results = found;
    return changed;
  }

  /** A member of which nothing is known stays as it is. */
  boolean findsDown(LoadBalancer balancer, LoadBalancer.Member member, Port.Binding seat) {
    if (settled != Contact.REACHED) {
      return settled == Contact.LOST || member.down();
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
            member.isArrivingAt(seat));
    return member.down()
        ? !results.contains(CheckResults.of(check, true))
        : results.contains(CheckResults.of(check, false));
  }
}
