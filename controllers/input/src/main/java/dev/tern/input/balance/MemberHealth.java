package dev.tern.input.balance;

import dev.tern.input.health.SwitchFitness;
import dev.tern.model.ConfigRecord;
import dev.tern.model.LoadBalancer;
import dev.tern.model.LoadBalancer.Member;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Judges which members of balancers are down, and which findings to save next. Tenants take turns.
 *
 * <p>Only returns are rationed. A member can fail no more often than it has returned, so members
 * that flap cost little, stay out for longer, and delay no other's failure.
 */
final class MemberHealth {
  /** In each review: how many members may return, and how many balancers may lose some. */
  static final int RETURNS = 40;

  static final int FAILURES = 200;

  /** Unused returns add up to this. */
  static final int SAVED_RETURNS = 2000;

  /** A tenant's returns wait one review for every so many copies that the last ones rewrote. */
  private static final int COPIES_PER_REVIEW = 10_000;

  /** A balancer, and the keys of the ports that it should list as down. */
  record Finding(LoadBalancer balancer, List<Integer> down, int returns) {}

  /** Balancers that wait, by tenant. */
  private static final class Line {
    private final Int2ObjectLinkedOpenHashMap<IntLinkedOpenHashSet> byTenant =
        new Int2ObjectLinkedOpenHashMap<>();

    void set(LoadBalancer balancer, boolean waits) {
      IntLinkedOpenHashSet keys = byTenant.get(balancer.tenant());
      if (waits) {
        byTenant
            .computeIfAbsent(balancer.tenant(), (int _) -> new IntLinkedOpenHashSet(2))
            .add(balancer.key());
      } else if (keys != null && keys.remove(balancer.key()) && keys.isEmpty()) {
        byTenant.remove(balancer.tenant());
      }
    }

    boolean isEmpty() {
      return byTenant.isEmpty();
    }

    /** The next one's key. Its tenant goes to the back. */
    int next() {
      return byTenant.getAndMoveToLast(byTenant.firstIntKey()).firstInt();
    }
  }

  private final Int2ObjectMap<LoadBalancer> balancers = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<HostHealth> hosts = new Int2ObjectOpenHashMap<>();
  private final Line failing = new Line();
  private final Line returning = new Line();
  private IntSet toJudge = new IntOpenHashSet();
  private long credit;

  /** By tenant, what it has yet to wait for. */
  private final Map<Integer, Long> copies = new HashMap<>();

  void apply(ConfigRecord record) {
    forget(record.key());
    if (record instanceof ConfigRecord.Put(LoadBalancer balancer)) {
      balancers.put(balancer.key(), balancer);
      hostsOf(balancer).forEach(host -> host.balancers.add(balancer.key()));
      toJudge.add(balancer.key());
    }
  }

  /** Starts again from all balancers. */
  void replace(List<Resource> all) {
    IntArrayList.wrap(balancers.keySet().toIntArray()).forEach(this::forget);
    all.forEach(resource -> apply(new ConfigRecord.Put(resource)));
  }

  private void forget(int key) {
    LoadBalancer old = balancers.remove(key);
    if (old != null) {
      hostsOf(old).forEach(host -> host.balancers.remove(key));
      failing.set(old, false);
      returning.set(old, false);
      toJudge.remove(key);
    }
  }

  private Stream<HostHealth> hostsOf(LoadBalancer balancer) {
    return balancer.members().stream()
        .flatMap(member -> member.seats().stream())
        .map(seat -> hosts.computeIfAbsent(seat.switchKey(), (int _) -> new HostHealth()));
  }

  boolean isIdle() {
    return hosts.isEmpty();
  }

  /** The switches whose results a review needs. */
  IntCollection checkers() {
    return new IntArrayList(hosts.keySet());
  }

  /** Returns whether there is something to save. */
  boolean review(IntFunction<SwitchFitness> contact, Int2ObjectMap<IntSet> results) {
    credit = Math.min(credit + RETURNS, SAVED_RETURNS);
    copies.replaceAll((_, owed) -> owed - COPIES_PER_REVIEW);
    copies.values().removeIf(owed -> owed <= 0);
    hosts.values().removeIf(host -> host.balancers.isEmpty());
    for (Int2ObjectMap.Entry<HostHealth> each : Int2ObjectMaps.fastIterable(hosts)) {
      int key = each.getIntKey();
      if (each.getValue().review(contact.apply(key), results.get(key))) {
        toJudge.addAll(each.getValue().balancers);
      }
    }
    toJudge.forEach((int key) -> judge(balancers.get(key)));
    toJudge = new IntOpenHashSet();
    return !failing.isEmpty() || (credit > 0 && !returning.isEmpty());
  }

  private void judge(LoadBalancer balancer) {
    boolean fails = false;
    boolean returns = false;
    for (Member member : balancer.members()) {
      boolean down = isDown(balancer, member);
      fails |= down && !member.down();
      returns |= !down && member.down();
    }
    failing.set(balancer, fails);
    returning.set(balancer, returns);
  }

  /** A migrating guest runs at either seat. */
  private boolean isDown(LoadBalancer balancer, Member member) {
    for (Port.Binding seat : member.seats()) {
      if (!member.draining() && !hosts.get(seat.switchKey()).findsDown(balancer, member, seat)) {
        return false;
      }
    }
    return true;
  }

  /** What to save now. A balancer whose finding is not saved is judged again by the next review. */
  List<Finding> take() {
    List<Finding> findings = new ArrayList<>();
    for (int i = 0; i < FAILURES && credit > 0 && !returning.isEmpty(); i++) {
      LoadBalancer balancer = balancers.get(returning.next());
      if (!copies.containsKey(balancer.tenant())) {
        findings.add(take(balancer, true));
      }
    }
    for (int i = 0; i < FAILURES && !failing.isEmpty(); i++) {
      LoadBalancer balancer = balancers.get(failing.next());
      findings.add(take(balancer, false));
    }
    return findings;
  }

  private Finding take(LoadBalancer balancer, boolean withReturns) {
    List<Integer> down = new ArrayList<>();
    int returns = 0;
    for (Member member : balancer.members()) {
      if (isDown(balancer, member) || (member.down() && !withReturns)) {
        down.add(member.end().port());
      } else if (member.down()) {
        returns++;
      }
    }
    credit -= returns;
    failing.set(balancer, false);
    if (withReturns) {
      returning.set(balancer, false);
    }
    toJudge.add(balancer.key());
    return new Finding(balancer, down, returns);
  }

  /** Takes the number of switches on which the finding rewrites rules. */
  void charge(Finding finding, int switches) {
    copies.merge(finding.balancer.tenant(), (long) finding.returns * switches, Long::sum);
  }
}
