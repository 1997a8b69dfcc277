package dev.tern.config;

import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.model.Tenant;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells, before it is applied, whether a change may be large. A short change can do little more
 * than rewrite its tenant, so this needs only the tenant's size, and nothing of what the change
 * means. Any thread may call {@link #mayBeLarge} and {@link #isWide}, and the machine's thread
 * calls the rest.
 */
public final class Sizes {
  /** Past this many rules on a switch a tenant is big. A port counts as several, bound or not. */
  private static final int BIG = 2000;

  /** Writing to this many switches takes about as long as the rest between groups. */
  private static final int WIDE = 256;

  private static final int PER_PORT = 4;
  private static final int LONG_BODY_BYTES = 32 << 10;

  /**
   * The most that a change can do.
   *
   * @param rules on all its switches together
   */
  public record Scope(IntSet switches, long rules) {}

  private final ConfigMachine machine;
  private final Int2ObjectMap<String> names = new Int2ObjectOpenHashMap<>();

  /** For each big tenant, whether its security groups alone make it so. */
  private final Map<String, Boolean> big = new ConcurrentHashMap<>();

  private final Set<String> wide = ConcurrentHashMap.newKeySet();

  public Sizes(ConfigMachine machine) {
    this.machine = machine;
  }

  /** The machine was founded or loaded. */
  public void restart() {
    names.clear();
    big.clear();
    wide.clear();
    machine.store().tenants.inOrder().values().forEach(tenant -> measure(tenant.key()));
  }

  /** Call for each tenant that a change wrote. */
  public void measure(int tenant) {
    Holdings holdings = machine.store().holdings(tenant);
    RuleEstimate rules = holdings.estimate();
    boolean isBig = Math.max(rules.perSwitch(), (long) PER_PORT * holdings.count(Kind.PORT)) > BIG;
    boolean isWide = rules.switches() >= WIDE;
    if (isBig || isWide) {
      String name = machine.store().get(Kind.TENANT, tenant).name();
      names.put(tenant, name);
      var _ = isBig ? big.put(name, rules.filters() > BIG) : big.remove(name);
      var _ = isWide ? wide.add(name) : wide.remove(name);
    } else if (names.containsKey(tenant)) {
      String name = names.remove(tenant);
      // The same change may have given the name to a new tenant.
      if (!names.containsValue(name)) {
        big.remove(name);
        wide.remove(name);
      }
    }
  }

  /** Whether the change is to a tenant on many switches. */
  public boolean isWide(List<Operation> ops) {
    return !ops.isEmpty() && wide.contains(ops.getFirst().target().owner());
  }

  /** Writing a port or a security group rewrites no other port. Any other kind may. */
  public boolean mayBeLarge(List<Operation> ops, int bodyBytes) {
    for (Operation op : ops) {
      Kind kind = op.target().kind();
      Boolean byGroups = big.get(op.target().owner());
      if (kind.forOperators()
          || (byGroups != null
              && (byGroups || (kind != Kind.PORT && kind != Kind.SECURITY_GROUP)))) {
        return true;
      }
    }
    return bodyBytes > LONG_BODY_BYTES;
  }

  /** A closer look at a change that {@link #mayBeLarge}. It gives null if it is small after all. */
  public @Nullable Scope scope(List<Operation> ops, int bodyBytes) {
    Store store = machine.store();
    var tenants = new IntOpenHashSet();
    var switches = new IntOpenHashSet();
    boolean large = bodyBytes > LONG_BODY_BYTES;
    int reached = 0;
    for (Operation op : ops) {
      ResourceName target = op.target();
      if (target.kind().forOperators()) {
        Resource node = store.find(target);
        if (node != null) {
          store.referrers(node).forEach(port -> tenants.add(port.tenant()));
          large |= !tenants.isEmpty();
        }
        continue;
      }
      if (store.find(ResourceName.ofTenant(target.owner())) instanceof Tenant tenant) {
        tenants.add(tenant.key());
      }
      if (!large && big.getOrDefault(target.owner(), false)) {
        large = true;
      } else if (!large && target.kind() != Kind.PORT && target.kind() != Kind.SECURITY_GROUP) {
        reached += reach(store.find(target));
        large = PER_PORT * reached > BIG;
      }
      String to = target.kind() == Kind.PORT ? op.fields().get(PortSchema.SWITCH) : null;
      if (to != null && store.find(ResourceName.ofSwitch(to)) instanceof Switch node) {
        switches.add(node.key());
      }
    }
    if (!large) {
      return null;
    }
    long rules = 0;
    for (int tenant : tenants) {
      RuleEstimate size = store.holdings(tenant).estimate();
      rules += 2 * size.inAll();
      size.forEachSwitch(RuleEstimate.ANY_GROUP, switches::add);
    }
    return new Scope(switches, rules + (long) ops.size() * switches.size());
  }

  /** How many resources depend on this one, directly or not. It stops counting at a big number. */
  private int reach(@Nullable Resource resource) {
    int count = 0;
    if (resource instanceof Tenant) {
      return BIG;
    }
    for (Resource each :
        resource == null ? List.<Resource>of() : machine.store().referrers(resource)) {
      count += count > BIG ? 0 : 1 + reach(each);
    }
    return count;
  }
}
