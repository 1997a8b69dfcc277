package dev.tern.config;

import static dev.tern.config.Work.BUNDLE;
import static dev.tern.config.Work.COMPILED;
import static dev.tern.config.Work.ENTRY;
import static dev.tern.config.Work.RESOURCE;
import static dev.tern.config.Work.SENT;

import dev.tern.config.Operation.Verb;
import dev.tern.model.Extent;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.RuleCounts;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the {@link Work} that one change is for one tenant. The catalog trails the log, so what
 * an operation sets is taken to be new: else a tenant could flip between two states for nothing.
 */
final class Bill {
  /** A subnet may have ports that the catalog does not show yet. */
  private static final int LEAST_MOVED_PORTS = 200;

  private static final List<Field<?>> REGROUPING =
      List.of(PortSchema.SECURITY_GROUPS, PortSchema.ENABLED, PortSchema.FILTERED);

  /** What happens to one security group. */
  private static final class Filters {
    long rules;
    long rewritten;
    int hosts;

    /** Ports that come or go. Each may be its switch's first or last. */
    int moves;
  }

  private final RuleCounts counts;
  private final Function<Resource, ? extends Extent> extents;
  private final Catalog catalog;
  private final Footprint before;
  private final Map<String, Filters> groups = new HashMap<>(4);
  private final Set<ResourceName> deleted = new HashSet<>(2);
  private final Set<ResourceName> written = new HashSet<>(2);
  private final Set<String> joined = new HashSet<>(2);
  private final Int2IntMap leaving = new Int2IntOpenHashMap(2);
  private long toApply;
  private long toSuggest;
  private int portsNamed;
  private int portsPlaced;

  /** Rules added or removed: on every switch of the tenant, and on one. */
  private long shared;

  private long local;

  /** How many times all the tenant's rules are written: once to delete them, twice to replace. */
  private int wholes;

  Bill(
      RuleCounts counts,
      Function<Resource, ? extends Extent> extents,
      Catalog catalog,
      Footprint before) {
    this.counts = counts;
    this.extents = extents;
    this.catalog = catalog;
    this.before = before;
  }

  long toApply() {
    return toApply;
  }

  long total() {
    long switches = (long) before.switches() + joined.size();
    long crossing = joined.size();
    for (Int2IntMap.Entry gone : leaving.int2IntEntrySet()) {
      crossing += gone.getIntValue() >= before.portsOn(gone.getIntKey()) ? 1 : 0;
    }
    long work = toApply + toSuggest + local * (1 + COMPILED);
    long touched = shared > 0 || wholes > 0 ? switches : 0;
    work += switches == 0 ? 0 : shared * (switches + COMPILED);
    // A switch gets all the tenant's rules with its first port, and loses them with the last.
    work += crossing == 0 ? 0 : before.shared() * (crossing + SENT);
    for (Filters group : groups.values()) {
      long moves = Math.min(group.moves, 2 * switches);
      long hosts = Math.min(group.hosts + moves, switches);
      work += hosts * group.rewritten + moves * group.rules;
      work += moves == 0 ? 0 : group.rules * SENT;
      work += hosts == 0 || group.rewritten == 0 ? 0 : group.rewritten * COMPILED;
      touched = Math.max(touched, hosts);
    }
    return work + touched * BUNDLE + wholes * (before.toCompile() + before.toWrite());
  }

  void touch() {
    toApply += RESOURCE;
  }

  void writeSwitch() {
    toApply += RESOURCE + counts.base() + BUNDLE;
  }

  /** The port's switch is deleted or replaced, or gets another address. */
  void unseat(Port port) {
    touch();
    rewritePorts(2);
    leave(port);
    groupsOf(port).forEach(name -> group(name).moves++);
  }

  void add(Operation op) {
    touch();
    ResourceName name = op.target();
    Resource old = catalog.find(name);
    if (old == null && op.verb() != Verb.PUT) {
      // The answer will suggest the nearest name.
      toSuggest =
          (long) Math.min(before.resources(), 2 * Catalog.NEIGHBOURS) * name.name().length();
    }
    if (name.kind() == Kind.PORT) {
      port(op, (Port) old);
      return;
    }
    if (op.verb() == Verb.DELETE) {
      if (name.kind() == Kind.TENANT) {
        rewriteAll(1);
      } else if (old != null && deleted.isEmpty()) {
        toApply += before.resources() * ENTRY; // To name what still refers to it, if anything does.
      }
      deleted.add(name);
    } else if (deleted.remove(name) && old != null) {
      rewriteAll(2); // It gets a new key, and so does whatever refers to it.
    }
    boolean again = !written.add(name);
    switch (name.kind()) {
      case SUBNET -> subnet(op, (Subnet) old, again);
      case ROUTER -> router(op, (Router) old);
      case SECURITY_GROUP -> group(op, (SecurityGroup) old);
      case SWITCH, TENANT, NETWORK, PORT -> {}
    }
  }

  private void port(Operation op, @Nullable Port old) {
    portsNamed++;
    Fields given = op.fields();
    String to = given.get(PortSchema.SWITCH);
    boolean wasBound = old != null && old.binding() != null;
    // A port that the catalog lacks may have been bound a moment ago, or earlier in this change.
    boolean unknown = old == null && (op.verb() == Verb.PATCH || portsPlaced > 0);
    boolean isBound = op.verb() != Verb.DELETE && (to != null || wasBound || unknown);
    rewritePorts((wasBound ? 1 : 0) + (isBound ? 1 : 0));
    Resource target = to == null ? null : catalog.find(ResourceName.ofSwitch(to));
    if (to != null) {
      portsPlaced++;
      if (target == null || before.portsOn(target.key()) == 0) {
        joined.add(to);
      }
    }
    boolean stays =
        old != null
            && old.binding() != null
            && (target != null
                ? target.key() == old.binding().switchKey()
                : op.verb() == Verb.PATCH && !given.mentions(PortSchema.SWITCH));
    if (old != null && !stays) {
      leave(old);
    }
    List<ResourceName> had = old == null ? List.of() : groupsOf(old);
    List<ResourceName> has =
        !isBound
            ? List.of()
            : op.verb() == Verb.PATCH && !given.mentions(PortSchema.SECURITY_GROUPS)
                ? had
                : given.getOr(PortSchema.SECURITY_GROUPS, List.of()).stream()
                    .map(group -> op.target().referent(Kind.SECURITY_GROUP, group))
                    .toList();
    if (!stays || op.verb() != Verb.PATCH || REGROUPING.stream().anyMatch(given::mentions)) {
      has.forEach(name -> group(name).moves++);
      had.forEach(name -> group(name).moves += !wasBound || (stays && has.contains(name)) ? 0 : 1);
    }
    toApply += (had.size() + has.size()) * ENTRY;
  }

  private void leave(Port port) {
    if (port.binding() != null) {
      leaving.mergeInt(port.binding().switchKey(), 1, Integer::sum);
    }
  }

  private void subnet(Operation op, @Nullable Subnet old, boolean again) {
    shared += (old == null ? 1L : 2L) * counts.subnet();
    boolean moves =
        op.fields().mentions(SubnetSchema.CIDR) || op.fields().mentions(SubnetSchema.NETWORK);
    if (moves && (again || old != null || op.verb() == Verb.PATCH)) {
      int ports = old == null ? 0 : before.portsIn(old.key());
      long reached = Math.max(ports + portsNamed, written.size() > 1 ? 0 : LEAST_MOVED_PORTS);
      toApply += Math.min(reached, Limits.RESOURCES_PER_CHANGE) * RESOURCE;
      rewritePorts(2 * Math.min(ports, before.boundPorts()));
    }
  }

  private void router(Operation op, @Nullable Router old) {
    long had = old == null ? 0 : old.routes().size();
    long has = op.fields().getOr(RouterSchema.ROUTES, List.of()).size();
    toApply += (2 * had + has) * ENTRY;
    shared += sets(op, RouterSchema.ROUTES) ? (had + has) * counts.route() : 0;
  }

  private void group(Operation op, @Nullable SecurityGroup old) {
    List<Fields> entries = op.fields().getOr(SecurityGroupSchema.RULES, List.of());
    toApply += ((old == null ? 0 : 2L * old.rules().size()) + entries.size()) * ENTRY;
    if (sets(op, SecurityGroupSchema.RULES)) {
      Filters group = group(op.target());
      long has = counts.group(entries.stream().mapToInt(this::rules).sum());
      group.rewritten = group.rules + has;
      group.rules = Math.max(group.rules, has);
    }
  }

  private static boolean sets(Operation op, Field<?> field) {
    return op.verb() != Verb.PATCH || op.fields().mentions(field);
  }

  private int rules(Fields entry) {
    return counts.entry(
        entry.getOr(SecurityGroupSchema.PORT_MIN, 0),
        entry.getOr(SecurityGroupSchema.PORT_MAX, SecurityGroup.Rule.LAST_PORT));
  }

  private void rewritePorts(int times) {
    shared += (long) times * counts.portShared();
    local += (long) times * counts.portLocal();
  }

  private void rewriteAll(int times) {
    toApply += before.toStore();
    wholes = Math.max(wholes, times);
  }

  private List<ResourceName> groupsOf(Port port) {
    return port.securityGroups().stream()
        .map(key -> catalog.nameOf(Objects.requireNonNull(catalog.find(Kind.SECURITY_GROUP, key))))
        .toList();
  }

  private Filters group(ResourceName name) {
    return groups.computeIfAbsent(
        name.name(),
        _ -> {
          var group = new Filters();
          if (catalog.find(name) instanceof SecurityGroup saved) {
            group.rules = extents.apply(saved).mostEnforced();
            group.hosts = before.hostsOf(saved.key());
          }
          return group;
        });
  }
}
