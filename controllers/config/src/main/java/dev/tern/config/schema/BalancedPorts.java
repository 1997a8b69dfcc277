package dev.tern.config.schema;

import dev.tern.config.field.Field;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.model.Kind;
import dev.tern.model.LoadBalancer;
import dev.tern.model.LoadBalancer.End;
import dev.tern.model.LoadBalancer.Member;
import dev.tern.model.Port;
import dev.tern.model.Subnet;
import dev.tern.node.Feature;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks the ports that a written balancer names, and gives them their places and slots. */
public final class BalancedPorts {
  private static final int ROUNDS = 255;

  final Port holder;
  private final Written it;
  private final @Nullable Set<String> found;

  /** What the balancer had before, by the port's key. */
  private final Int2ObjectMap<Member> former;

  private final @Nullable End formerAddress;

  BalancedPorts(Written it) {
    this.it = it;
    List<String> names = it.fields().get(LoadBalancerSchema.FOUND_DOWN);
    found = names == null ? null : Set.copyOf(names);
    holder = (Port) it.saved(Kind.PORT, it.keyOf(LoadBalancerSchema.PORT));
    LoadBalancer old = it.continued() instanceof LoadBalancer before ? before : null;
    List<Member> members = old == null ? List.of() : old.members();
    former = new Int2ObjectOpenHashMap<>(members.size());
    members.forEach(member -> former.put(member.end().port(), member));
    formerAddress = old == null ? null : old.address();
  }

  public static List<Claim> places(LoadBalancer balancer) {
    List<Claim> places = new ArrayList<>(1 + balancer.members().size());
    places.add(place(balancer.address()));
    balancer.members().forEach(member -> places.add(place(member.end())));
    return places;
  }

  private static Claim place(End end) {
    return LoadBalancerSchema.PLACES.claim(end.port(), end.place());
  }

  End address() {
    if (holder.binding() != null) {
      throw new Refusal(
              Problem.Code.CONFLICT,
              "port "
                  + holder.name()
                  + " cannot both hold a balancer's address and be bound to a switch")
          .in(LoadBalancerSchema.PORT);
    }
    return end(holder, LoadBalancerSchema.PORT);
  }

  List<Member> members(LoadBalancer.@Nullable HealthCheck wanted) {
    List<Integer> keys = it.keysOf(LoadBalancerSchema.MEMBERS);
    Set<String> draining =
        Set.copyOf(it.fields().getOr(LoadBalancerSchema.DRAINING_MEMBERS, List.of()));
    var free = freeSlots(new IntOpenHashSet(keys)).iterator();
    List<Member> members = new ArrayList<>(keys.size());
    for (int key : keys) {
      var port = (Port) it.saved(Kind.PORT, key);
      check(port);
      Member old = former.get(key);
      List<Port.Binding> seats = seats(port);
      boolean drains = draining.contains(port.name());
      members.add(
          new Member(
              end(port, LoadBalancerSchema.MEMBERS),
              old == null ? free.nextInt() : old.slot(),
              seats,
              drains || seats.isEmpty() || isDown(port, old, wanted != null),
              drains,
              round(old, seats, drains, wanted)));
    }
    return List.copyOf(members);
  }

  /** A hypervisor's results stay in its switch while its agent is down. */
  private int round(
      @Nullable Member old,
      List<Port.Binding> seats,
      boolean drains,
      LoadBalancer.@Nullable HealthCheck check) {
    if (check == null || !Feature.COUNTED_MEMBER_JOINS.at(it.level())) {
      return 0;
    }
    if (old == null) {
      return 1 + Math.floorMod(it.revision(), ROUNDS);
    }
    boolean sameCheck =
        it.continued() instanceof LoadBalancer before && check.equals(before.check());
    if (sameCheck && old.seats().containsAll(seats) && (drains || !old.draining())) {
      return old.round();
    }
    // A balancer that only follows its ports may keep its revision.
    return 1 + Math.floorMod(old.round() == 0 ? it.revision() : old.round(), ROUNDS);
  }

  private static List<Port.Binding> seats(Port port) {
    Port.Binding at = port.binding();
    Port.Binding next = port.migratingTo();
    return at == null || !port.enabled()
        ? List.of()
        : next == null ? List.of(at) : List.of(at, next);
  }

  /** One that joins others must pass the check first. Those of a new balancer start together. */
  private boolean isDown(Port port, @Nullable Member old, boolean checked) {
    if (found != null) {
      return found.contains(port.name());
    }
    return (old == null || old.draining() || old.seats().isEmpty())
        ? (checked && it.continued() != null)
        : old.down();
  }

  /** Those that the change frees come last. */
  private IntStream freeSlots(IntSet staying) {
    var used = new BitSet();
    var freed = new BitSet();
    for (Member member : former.values()) {
      used.set(member.slot());
      freed.set(member.slot(), !staying.contains(member.end().port()));
    }
    used.flip(0, LoadBalancer.SLOTS);
    return IntStream.concat(used.stream(), freed.stream());
  }

  private void check(Port member) {
    if (member.key() == holder.key()) {
      throw Refusal.invalid("port " + member.name() + " holds the balancer's own address")
          .in(LoadBalancerSchema.MEMBERS);
    }
    if (member.subnet() != holder.subnet() && networkOf(member) != networkOf(holder)) {
      throw new Refusal(
              Problem.Code.CONFLICT,
              "port " + member.name() + " must be on the same network as port " + holder.name())
          .in(LoadBalancerSchema.MEMBERS);
    }
  }

  private int networkOf(Port port) {
    return ((Subnet) it.referent(port, Kind.SUBNET, port.subnet())).network();
  }

  private End end(Port port, Field<?> field) {
    if (port.segment() != null) {
      throw ProviderNetworks.notYet("a load balancer or its members", field);
    }
    Member member = former.get(port.key());
    End had = member == null ? formerAddress : member.end();
    if (had != null && had.port() == port.key()) {
      return End.of(port, had.place());
    }
    for (int place = 0; place < LoadBalancer.PLACES; place++) {
      if (it.mayTake(LoadBalancerSchema.PLACES.claim(port.key(), place))) {
        return End.of(port, place);
      }
    }
    throw new Refusal(
            Problem.Code.TOO_LARGE,
            "at most " + LoadBalancer.PLACES + " balancers may name port " + port.name())
        .in(field);
  }
}
