package dev.tern.config.change;

import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.ExternalNetworkSchema;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.SwitchSchema;
import dev.tern.config.schema.TenantSchema;
import dev.tern.config.schema.Views;
import dev.tern.config.state.BudgetSpending;
import dev.tern.config.state.HistoryOpening;
import dev.tern.config.state.State;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Draft;
import dev.tern.config.store.NameRoom;
import dev.tern.config.store.Store;
import dev.tern.model.Kind;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Tenant;
import dev.tern.node.Feature;
import dev.tern.node.Suggestions;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The first half of a change: takes its operations in order, by name, over the store and without
 * touching it. References are left for {@link Transaction} to check against the end state.
 */
public final class Drafts {
  /** Past this many names of a kind, a missing one gets no suggestion: finding it scans them. */
  private static final int MOST_NAMES_SEARCHED = 1000;

  private static final int MOST_SCANNED = 8;

  /** So many rules, routes or targets of balancers take as long to save as one port does. */
  private static final int ENTRIES_PER_RESOURCE = 16;

  /** A member is looked up by name, even if the balancer has no listener. */
  private static final int ENTRIES_PER_MEMBER = 4;

  /** Operators set these. A tenant may write back what it has read. */
  private static final List<Field<?>> SHOWN_TO_TENANTS =
      List.of(TenantSchema.QUOTA, TenantSchema.SHARE, PortSchema.LIMITS);

  /** Of the same class as the other lists, so that loops over them compile to less. */
  private static final ArrayList<Draft> NONE = new ArrayList<>(0);

  private final State state;
  private final Store store;
  private final Access access;
  private final long revision;
  private final long historyBegan;

  private final int level;

  /** For the kinds that have too many to scan. Each is brought up to date when it is asked. */
  private @Nullable Map<Kind, Map<ResourceName, Draft>> byName;

  private final List<Draft> all = new ArrayList<>(2);

  @SuppressWarnings({"unchecked", "rawtypes"})
  private final @Nullable ArrayList<Draft>[] byKind = new ArrayList[Operation.KINDS.size()];

  /** The bits of the places in that which are filled. */
  private int kinds;

  /**
   * For each tenant, subnet and switch, the drafts that have named it at some point. A change of
   * one operation keeps none, since it takes another operation to ask.
   */
  private Map<ResourceName, List<Draft>> mentions = Map.of();

  /** The drafts that a parent has led to, by {@link Store#id}. Null until one has. */
  private @Nullable Long2ObjectMap<Draft> reachedById;

  private @Nullable NameRoom names;
  private @Nullable SubnetMove move;
  private BudgetSpending.@Nullable Tab tab;

  /** Whether a {@link RevertPlan} has made the operations. */
  boolean planned;

  private boolean lone;
  private boolean failover;
  private List<Operation> taken = List.of();
  private List<Operation> adoptions = List.of();
  private int entries;
  private int draftedEntries;
  private int reached;

  Drafts(State state, Access access) {
    this.state = state;
    this.level = state.levels.current();
    this.store = state.store;
    this.access = access;
    this.revision = state.revision + 1;
    this.historyBegan = state.historyBegan;
  }

  /** Returns the operations as an operator would have to write them for the same effect. */
  List<Operation> take(List<Operation> ops, BudgetSpending.Tab account) {
    tab = account;
    account.reach(ops.size());
    lone = ops.size() == 1;
    failover =
        Feature.LONE_FAILOVERS.at(level)
            && lone
            && ExternalNetworkSchema.onlySaysWhichAreDown(ops.getFirst());
    mentions = lone ? mentions : new HashMap<>();
    taken = new ArrayList<>(ops.size());
    for (Operation op : ops) {
      try {
        if (isVetted(op)) {
          access.checkRead(op.target());
        } else {
          access.checkWrite(op);
        }
        taken.add(adoptsOnlyTombstones(op) ? op : take(op, taken.size()));
      } catch (Refusal refusal) {
        throw refusal.at(taken.size(), op.target());
      }
    }
    new DependantDrafts(this, store, level).extend();
    for (int i = 0; i < all.size(); i++) {
      Draft draft = all.get(i);
      if (draft.live) {
        var _ = draft.fields();
      }
      Resource continued = draft.continued();
      if (draft.reached && continued != null && Feature.REVISED_DEPENDANTS.at(level)) {
        draft.readBefore = new Views(store).asRead(continued);
      }
    }
    return taken;
  }

  /**
   * A change that only moves tenants between gateways cannot be split, so no size limit holds for
   * it.
   */
  boolean isFailover() {
    return failover;
  }

  /** The operations that adopt deleted switches. */
  List<Operation> adoptions() {
    return adoptions;
  }

  /**
   * Puts a value that was chosen for a draft into its last operation, in the list that {@link
   * #take} gave.
   */
  <T> void spellOut(Draft draft, Field<T> field, T value) {
    Operation op = taken.get(draft.writtenBy);
    taken.set(draft.writtenBy, op.withFields(op.fields().with(field, value)));
  }

  /**
   * Whether the operation may set what only operators can. A plan knows what a tenant may have back
   * of its ports' places and of its restraints, and of no other such field.
   */
  private boolean isVetted(Operation op) {
    return planned && (op.target().kind() == Kind.PORT || op.target().kind() == Kind.TENANT);
  }

  /** Whether a tenant writes the draft back as it was read. */
  boolean isTenantsExport(Draft draft) {
    return !byOperator() && draft.writtenBy >= 0 && taken.get(draft.writtenBy).readAt() != 0;
  }

  boolean byOperator() {
    return access.isOperator();
  }

  /** In the order in which they were reached. */
  List<Draft> all() {
    return all;
  }

  List<Draft> of(Kind kind) {
    ArrayList<Draft> some = byKind[Store.index(kind)];
    return some == null ? NONE : some;
  }

  /** The first kind that has drafts, in the order in which kinds refer to each other; or null. */
  @Nullable Kind firstKind() {
    return lowest(kinds);
  }

  @Nullable Kind kindAfter(Kind kind) {
    return lowest(kinds & (-2 << Store.index(kind)));
  }

  @Nullable Kind lastKind() {
    return lowest(Integer.highestOneBit(kinds));
  }

  @Nullable Kind kindBefore(Kind kind) {
    return lowest(Integer.highestOneBit(kinds & ~(-1 << Store.index(kind))));
  }

  private static @Nullable Kind lowest(int bits) {
    return bits == 0 ? null : Operation.KINDS.get(Integer.numberOfTrailingZeros(bits));
  }

  /** What carries the ports that have no drafts, if the change is a plain move of a subnet. */
  @Nullable SubnetMove subnetMove() {
    return move;
  }

  public @Nullable Draft find(ResourceName name) {
    List<Draft> some = of(name.kind());
    if (some.size() > MOST_SCANNED) {
      byName = byName == null ? new EnumMap<>(Kind.class) : byName;
      Map<ResourceName, Draft> known = byName.computeIfAbsent(name.kind(), _ -> new HashMap<>());
      for (int i = known.size(); i < some.size(); i++) {
        known.put(some.get(i).name, some.get(i));
      }
      return known.get(name);
    }
    for (int i = 0; i < some.size(); i++) {
      if (some.get(i).name.equals(name)) {
        return some.get(i);
      }
    }
    return null;
  }

  /** The refusal for a name that stands for nothing. */
  Refusal missing(ResourceName name) {
    ResourceName tenant = ResourceName.ofTenant(name.tenant());
    if (name.kind().inTenant() && store.find(tenant) == null && find(tenant) == null) {
      return missing(tenant);
    }
    // Release 0.2.0 suggested a name here, and answers are part of the state.
    if (Feature.HINTS_OUTSIDE_THE_STATE.at(level)) {
      return Refusal.missing(name);
    }
    Set<String> near = new LinkedHashSet<>();
    if ((access.isOperator() || name.kind().inTenant())
        && store.countAround(name) <= MOST_NAMES_SEARCHED) {
      near.addAll(Catalog.near(store.namesAround(name).get(), name));
    }
    for (Draft draft : of(name.kind())) {
      if (draft.name.tenant().equals(name.tenant())) {
        var _ = draft.live ? near.add(draft.name.name()) : near.remove(draft.name.name());
      }
    }
    return new Refusal(Code.NOT_FOUND, "there is no " + name + Suggestions.hint(name.name(), near));
  }

  /**
   * Notes an adoption, which also holds for the deleted switches of that name. Those need no draft.
   */
  private boolean adoptsOnlyTombstones(Operation op) {
    if (!Feature.ADOPTED_TOMBSTONES.at(level)
        || SwitchSchema.onlyAdoptsFrom(op) == 0
        || !state.tombstones.mayHave(op.target().name())) {
      return false;
    }
    adoptions = adoptions.isEmpty() ? new ArrayList<>() : adoptions;
    adoptions.add(op);
    return find(op.target()) == null && store.find(op.target()) == null;
  }

  private Operation take(Operation op, int index) {
    Draft draft = draft(op.target());
    if (!draft.live && op.verb() != Verb.PUT) {
      throw missing(op.target());
    }
    if (!access.isOperator() && !isVetted(op) && op.target().kind() == Kind.PORT) {
      op = Feature.LAPSED_RESTRAINTS.at(level) ? PortEdits.withoutLapsedRestraints(op, draft) : op;
      PortEdits.checkLock(op, draft);
    }
    checkRevision(op, draft);
    draft.writtenBy = index;
    draft.blame = index;
    draft.revised = true;
    draft.putBack = (draft.before == null || overwritesFloatingIp(op)) && putsBack(op);
    if (!op.avoid().isEmpty()) {
      draft.avoided = draft.avoided == null ? new ArrayList<>() : draft.avoided;
      draft.avoided.addAll(op.avoid());
    }
    if (op.verb() == Verb.DELETE) {
      delete(draft, op.cascade());
      return op;
    }
    Operation full = access.isOperator() || isVetted(op) ? op : asOperator(op, draft);
    write(draft, full);
    return full;
  }

  /**
   * Whether it puts what an export has: a port, or something with an outside address. That has a
   * revision, unless it is to overwrite the deletion of its tenant. A port counts only if an
   * operator puts it, who could as well restore it from a backup.
   */
  private boolean putsBack(Operation op) {
    if (op.target().kind() == Kind.PORT) {
      return Feature.PORTS_PUT_BACK.at(level)
          && access.isOperator()
          && op.verb() == Verb.PUT
          && op.readAt() != 0;
    }
    if (!Feature.OUTSIDE_ADDRESSES_PUT_BACK.at(level)
        || op.verb() != Verb.PUT
        || !OutsideAddressAllocator.namesAddress(op)) {
      return false;
    }
    ResourceName tenant = ResourceName.ofTenant(op.target().tenant());
    return op.readAt() != 0 || (store.find(tenant) == null && state.deletions.anySince(tenant, 0));
  }

  /** A revert, or an export that is to overwrite, may point it at a port with no way out. */
  private boolean overwritesFloatingIp(Operation op) {
    return op.readAt() == Operation.ANY_READ
        && op.target().kind() == Kind.FLOATING_IP
        && Feature.EXISTING_FLOATING_IPS_PUT_BACK.at(level);
  }

  private void checkRevision(Operation op, Draft draft) {
    Resource continued = draft.continued();
    long current = !draft.live ? 0 : continued == null ? revision : continued.revision();
    if (op.ifRevision() != Operation.ANY_REVISION && op.ifRevision() != current) {
      String reason =
          current == 0
              ? "it does not exist"
              : op.ifRevision() == 0
                  ? "it exists already"
                  : "its revision is " + current + ", not " + op.ifRevision();
      throw new Refusal(Code.REVISION, reason).in("if_revision");
    }
    if (op.readAt() == Operation.ANY_READ && Feature.STALE_READS_REFUSED.at(level)) {
      return;
    }
    if (op.readAt() != 0 && continued != null && op.readAt() != current) {
      draft.staleRead = op.readAt();
      if (op.verb() == Verb.DELETE && Feature.GUARDED_DELETES.at(level)) {
        throw Revisions.stale(op.readAt());
      }
    }
    // A lost history may have made it and deleted it again.
    boolean lost =
        Feature.STALE_READS_REFUSED.at(level)
            && (op.readAt() < historyBegan
                || HistoryOpening.isOfWiderHistory(op.readAt(), revision));
    if (op.readAt() != 0
        && draft.before == null
        && (lost || state.deletions.anySince(op.target(), op.readAt()))) {
      throw new Refusal(
              Code.REVISION,
              "it does not exist, and may have been deleted since it was read at revision "
                  + op.readAt()
                  + "; leave the revision out to create it")
          .in("revision");
    }
  }

  /** A tenant's put cannot name the port's switch, and so must not unbind the port. */
  private static Operation asOperator(Operation op, Draft draft) {
    for (Field<?> field : SHOWN_TO_TENANTS) {
      if (op.fields().mentions(field) && !op.fields().sameIn(draft.fields(), field)) {
        throw Access.operatorsOnly(field);
      }
    }
    if (op.verb() != Verb.PUT || !draft.live) {
      return op;
    }
    Fields full = op.fields();
    for (Field<?> field : Schema.of(op.target().kind()).fields.members()) {
      full = field.operatorsOnly && !field.kept ? full.orFrom(draft.fields(), field) : full;
    }
    return op.withFields(full);
  }

  private void delete(Draft draft, boolean cascade) {
    draft.live = false;
    draft.replaced = true;
    if (draft.before instanceof Tenant) {
      leaveExternalNetworks(draft, draft.before, cascade);
    }
    if (!cascade) {
      return;
    }
    for (Draft dependant : dependants(draft)) {
      if (draft.name.kind() == Kind.TENANT) {
        dependant.live = false;
        dependant.replaced = true;
      } else {
        Fields left = PortEdits.without(draft.name.name(), dependant.fields());
        dependant.revised |= !left.equals(dependant.fields());
        dependant.set(left);
      }
    }
  }

  /** Without a cascade, they go on naming the tenant. */
  private void leaveExternalNetworks(Draft draft, Resource tenant, boolean cascade) {
    long[] ids = store.referrerIds(tenant).toLongArray();
    Arrays.sort(ids);
    for (long id : ids) {
      var _ = reach(store.get(id), draft);
    }
    for (Draft network : of(Kind.EXTERNAL_NETWORK)) {
      List<String> names = network.fields().getOr(ExternalNetworkSchema.TENANTS, List.of());
      if (cascade && names.contains(tenant.name())) {
        List<String> left = names.stream().filter(name -> !name.equals(tenant.name())).toList();
        network.set(network.fields().with(ExternalNetworkSchema.TENANTS, left));
        network.revised = true;
      }
    }
  }

  private void write(Draft draft, Operation op) {
    boolean fromScratch = op.verb() == Verb.PUT && op.target().kind() == Kind.SECURITY_GROUP;
    Fields last = fromScratch ? Fields.EMPTY : draft.fields();
    Fields old = draft.live ? last : Fields.EMPTY;
    Fields given = op.fields();
    draft.set((op.verb() == Verb.PUT ? Fields.EMPTY : old).patched(given));
    draft.live = true;
    if (op.verb() == Verb.PUT && !old.isEmpty()) {
      for (Field<?> field : Schema.of(op.target().kind()).fields.members()) {
        if ((field.kept || (field.operatorsOnly && Feature.PUT_KEEPS_OPERATORS_FIELDS.at(level)))
            && !given.mentions(field)) {
          draft.set(draft.fields().orFrom(old, field));
        }
      }
    }
    if (op.target().kind() == Kind.PORT) {
      PortEdits.write(draft, old, given, level);
      mentionParents(draft);
    }
    draft.set(Schema.of(op.target().kind()).edited(draft.fields(), given));
    if (Feature.OUTSIDE_ADDRESSES_FOLLOW_WRITES.at(level)) {
      OutsideAddressAllocator.write(draft, op);
    }
    if (Feature.ADDRESSES_MOVE_LAST.at(level)) {
      DependantDrafts.pin(draft, given);
    } else {
      new DependantDrafts(this, store, level).moveAtOnce(draft, last, given);
    }
  }

  private void mentionParents(Draft port) {
    String subnet = port.fields().require(PortSchema.SUBNET);
    if (lone) {
      return;
    }
    String destination = port.fields().get(PortSchema.MIGRATING_TO);
    if (destination != null) {
      mention(ResourceName.ofSwitch(destination), port);
    }
    String switchName = port.fields().get(PortSchema.SWITCH);
    if (switchName != null) {
      mention(ResourceName.ofSwitch(switchName), port);
    }
    mention(port.name.referent(Kind.SUBNET, subnet), port);
  }

  /** Whether a {@link SubnetMove} does what drafting its dependants would. */
  boolean carriesItsPorts(Draft draft) {
    if (lone && move == null) {
      beforeReaching(draft);
      move = SubnetMove.plan(state, draft);
    }
    return move != null;
  }

  /** Everything that refers, or did refer during the change, to the parent. */
  Collection<Draft> dependants(Draft parent) {
    beforeReaching(parent);
    List<Draft> saved = savedDependants(parent);
    List<Draft> drafted = mentions.getOrDefault(parent.name, List.of());
    reached += saved.size() + drafted.size();
    if (reached > Limits.RESOURCES_PER_CHANGE && !failover) {
      throw parent.blame(
          new Refusal(
              Code.TOO_LARGE,
              "the change reaches more than "
                  + Limits.RESOURCES_PER_CHANGE
                  + " resources; split it"));
    }
    if (drafted.isEmpty()) {
      return saved;
    }
    Set<Draft> dependants = new LinkedHashSet<>(drafted);
    dependants.addAll(saved);
    return dependants;
  }

  /** It decodes each resource once, however many parents lead to it, and however often. */
  private List<Draft> savedDependants(Draft parent) {
    if (parent.savedDependants == null && parent.before != null) {
      List<Draft> found = new ArrayList<>();
      if (parent.before instanceof Tenant) {
        for (Resource resource : store.referrers(parent.before)) {
          var name = new ResourceName(resource.kind(), parent.name.name(), resource.name());
          var _ = weigh(resource);
          found.add(reach(resource, name, lone ? null : find(name), parent));
        }
      } else {
        reachedById = reachedById == null ? new Long2ObjectOpenHashMap<>() : reachedById;
        for (long id : store.referrerIdsInOrder(parent.before).toArray()) {
          found.add(reachedById.computeIfAbsent(id, (long _) -> reach(store.get(id), parent)));
        }
      }
      parent.savedDependants = found;
    }
    return parent.savedDependants == null ? List.of() : parent.savedDependants;
  }

  Draft reach(Resource resource, Draft parent) {
    ResourceName name = store.nameOf(resource);
    return reach(resource, name, find(name), parent);
  }

  private Draft reach(Resource resource, ResourceName name, @Nullable Draft known, Draft parent) {
    Draft draft = known;
    if (draft == null) {
      if (Feature.REACHED_NAMES_CHECKED.at(level) && !failover) {
        names = names == null ? new NameRoom() : names;
        names.reach(name);
      }
      draft = add(name, resource);
      draft.blame = parent.blame;
    }
    draft.reached = true;
    return draft;
  }

  void beforeReaching(Draft parent) {
    if (tab != null && parent.before != null) {
      tab.reach(all.size() + store.countReferrers(parent.before));
    }
  }

  private Draft draft(ResourceName name) {
    Draft draft = find(name);
    return draft != null ? draft : add(name, weigh(store.find(name)));
  }

  /**
   * Each takes time, even if the operation that names it is short. No one tenant has enough to be
   * refused.
   */
  private @Nullable Resource weigh(@Nullable Resource saved) {
    entries += entriesOf(saved);
    if (entries > Limits.ENTRIES_PER_CHANGE && Feature.ENTRY_LIMIT.at(level)) {
      throw new Refusal(
          Code.TOO_LARGE,
          "the resources that the change touches have more than "
              + Limits.ENTRIES_PER_CHANGE
              + " rules and routes; split it");
    }
    return saved;
  }

  private static int entriesOf(@Nullable Resource saved) {
    return switch (saved) {
      case SecurityGroup group -> group.rules().size();
      case Router router -> router.routes().size();
      case LoadBalancer balancer -> balancer.members().size() * balancer.listeners().size();
      case null, default -> 0;
    };
  }

  /** A few long resources make a change as large as many short ones do. */
  private void charge(@Nullable Resource saved) {
    int more =
        entriesOf(saved)
            + (saved instanceof LoadBalancer balancer
                ? ENTRIES_PER_MEMBER * balancer.members().size()
                : 0);
    draftedEntries += more;
    if (more > 0 && tab != null && Feature.ENTRIES_IN_THE_BUDGET.at(level)) {
      tab.reach(all.size() + draftedEntries / ENTRIES_PER_RESOURCE);
    }
  }

  private Draft add(ResourceName name, @Nullable Resource saved) {
    charge(saved);
    Draft draft = new Draft(name, saved, store);
    all.add(draft);
    ArrayList<Draft> some = byKind[Store.index(name.kind())];
    some = some == null ? new ArrayList<>(2) : some;
    some.add(draft);
    byKind[Store.index(name.kind())] = some;
    kinds |= 1 << Store.index(name.kind());
    if (!lone && saved == null && name.kind().inTenant()) {
      mention(ResourceName.ofTenant(name.tenant()), draft);
    }
    return draft;
  }

  private void mention(ResourceName parent, Draft draft) {
    mentions.computeIfAbsent(parent, _ -> new ArrayList<>()).add(draft);
  }
}
