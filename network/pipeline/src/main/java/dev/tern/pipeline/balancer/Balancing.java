package dev.tern.pipeline.balancer;

import dev.tern.model.IpAddress;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Port;
import dev.tern.openflow.Rule;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The client's switch or the gateway chooses a member by {@link Draws} and {@link Pins}. {@link
 * Rewrites} changes the addresses, {@link BalancerMacs} tells the other switch so, and the {@link
 * MemberSide} leads the answers back.
 */
public final class Balancing {
  /** That of every balancer's address. */
  public static final long MAC = BalancerMacs.BALANCER;

  private Balancing() {}

  public static List<Rule> base() {
    return Stream.of(
            BalancerMacs.base(),
            Pins.base(),
            Draws.base(),
            Rewrites.base(),
            MemberSide.base(),
            ListenerMarks.base())
        .flatMap(List::stream)
        .toList();
  }

  /** For every switch of the span. */
  public static Stream<Rule> choice(LoadBalancer balancer, int network) {
    return balancer.address().addresses().stream()
        .flatMap(address -> Draws.of(balancer, network, address).stream());
  }

  /** For the switch of one of the member's seats. */
  public static List<Rule> wayBack(
      LoadBalancer balancer, LoadBalancer.Member member, Port.Binding seat) {
    Set<Rule> rules = new LinkedHashSet<>();
    for (IpAddress address : balancer.address().addresses()) {
      rules.add(ListenerMarks.ofFragments(balancer, member, seat, address));
      for (LoadBalancer.Listener listener : balancer.listeners()) {
        rules.add(MemberSide.tracking(member, seat, listener, address));
        rules.addAll(MemberSide.serving(balancer, member, seat, listener, address));
      }
    }
    return List.copyOf(rules);
  }
}
