package dev.tern.config.change;

import dev.tern.config.command.AnswerSpace;
import dev.tern.config.command.Cost;
import dev.tern.config.command.Levels;
import dev.tern.config.command.Result;
import dev.tern.config.command.Reverting;
import dev.tern.config.command.Spared;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.numbers.Numbers;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.SubnetSchema;
import dev.tern.config.schema.SwitchSchema;
import dev.tern.config.schema.Written;
import dev.tern.config.state.BudgetSpending;
import dev.tern.config.state.State;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Former;
import dev.tern.config.store.NameRoom;
import dev.tern.config.store.Notes;
import dev.tern.config.store.Store;
import dev.tern.config.store.TenantRemoval;
import dev.tern.config.table.SmallMap;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One change. It takes every drafted resource out of the store and puts the new ones in, so that
 * each is checked against the end state. Until {@link #commit} only the store has changed, and
 * {@link #rollBack} restores that exactly.
 */
public final class Transaction {
  private static final Logger LOG = LoggerFactory.getLogger(Transaction.class);
  private static final List<Kind> IN_TUNNELS =
      Operation.KINDS.stream().filter(kind -> Schema.of(kind).keys == Schema.Keys.TUNNEL).toList();

  private final State state;
  private final Store store;
  private final Numbers numbers;
  private final Access access;
  private final long group;
  private final long revision;
  private final @Nullable Long mostRules;
  private final Levels levels;
  private final BudgetSpending.Tab tab;
  private final Drafts drafts;
  private final PortAllocator ports;
  private final OutsideAddressAllocator outsideAddresses;
  private final Revisions revisions;

  /** Null below {@link FeatureLevel#IDENTITY}. */
  private final @Nullable SeatAllocator seatAllocator;

  /** By the {@link Store#index} of a kind, or of the one whose keys it shares. */
  private final SmallMap lastKeys = new SmallMap();

  private final List<Resource> removed = new ArrayList<>(2);
  private final List<Resource> added = new ArrayList<>(2);
  private @Nullable SubnetMove carried;
  private @Nullable RewriteEstimate rewrites;
  private long filtersPlaced;

  /** The key that the tenant had in the state to which it is reverted. */
  private int putBack = Resource.NO_KEY;

  /** Whether the store is halfway through a write, which {@link #rollBack} cannot undo. */
  private boolean writing;

  /** Which running guests it may not cut off, or null if it need spare none. */
  public @Nullable Spared sparing;

  public AnswerSpace room = AnswerSpace.ENOUGH;

  Transaction(State state, Access access, BudgetSpending.Tab tab) {
    this.state = state;
    this.tab = tab;
    this.store = state.store;
    this.numbers = state.numbers;
    this.access = access;
    this.group = state.position.group() + 1;
    this.revision = state.revision + 1;
    this.levels = state.levels;
    this.mostRules = state.rulesPerChange;
    this.drafts = new Drafts(state, access);
    this.ports = new PortAllocator(state);
    this.revisions = new Revisions(store, levels.current(), revision);
    this.seatAllocator = levels.has(Feature.SEATS) ? new SeatAllocator(state) : null;
    this.outsideAddresses = new OutsideAddressAllocator(state, drafts, seatAllocator);
  }

  /** Call before {@link #run}, if the change is a revert. It may throw a {@link Refusal}. */
  public void reverts(Reverting reverting) {
    access.checkRead(ResourceName.ofTenant(reverting.tenant()));
    reverting.check(store);
    drafts.planned = true;
    putBack = reverting.earlierKey();
  }

  /**
   * Puts the change's end state in the store.
   *
   * @return the operations as an operator would have to write them
   * @throws Refusal with the store as it was; so too a {@link BudgetSpending.Deferral}. Any other
   *     exception comes from halfway through a write to the store, and must stop the process
   */
  public List<Operation> run(List<Operation> ops) {
    try {
      levels.require(ops);
      List<Operation> taken = drafts.take(ops, tab);
      for (Draft draft : drafts.all()) {
        assignKey(draft);
      }
      SizeCheck sizes = new SizeCheck(store, drafts.all(), levels.current());
      ports.vacate(drafts.of(Kind.PORT));
      outsideAddresses.vacate();
      if (seatAllocator != null) {
        seatAllocator.vacate(drafts.all());
      }
      emptyTenants();
      for (Kind kind = drafts.lastKind(); kind != null; kind = drafts.kindBefore(kind)) {
        takeOut(drafts.of(kind));
      }
      carried = drafts.subnetMove();
      if (carried != null) {
        writing = true;
        carried.apply();
        writing = false;
      }
      Resolver resolver =
          new Resolver(
              store, drafts, group, revision, levels.current(), outsideAddresses, new HashMap<>());
      for (Kind kind = drafts.firstKind(); kind != null; kind = drafts.kindAfter(kind)) {
        putIn(kind, resolver);
      }
      for (Draft draft : drafts.all()) {
        checkUnreferenced(draft);
      }
      if (levels.has(Feature.CHECKED_INTERFACE_MARKS)) {
        state.marks.check(drafts.of(Kind.PORT));
      }
      for (Resource revised : revisions.settle(drafts.all())) {
        writing = true;
        store.swap(revised);
        writing = false;
      }
      if (!drafts.isFailover()) {
        sizes.check(access);
      }
      rewrites = RewriteEstimate.of(store, drafts, levels.current());
      if (mostRules != null && !drafts.isFailover() && !isBoundedByItsTenant(ops, rewrites)) {
        SizeCheck.checkRewritten(rewrites.work(), mostRules, access);
      }
      if (sparing != null) {
        new GuestCutoffs(state, drafts, sparing, null).refuseAny();
      }
      if (room.isLimited()) {
        outcome().checkRoom(room, ops);
      }
      if (levels.has(Feature.WORK_BY_SWITCH)) {
        rewrites.countFew(revision, tab.watched());
      }
      tab.write(rewrites.bySwitch());
      Notes.check(drafts.all(), store, levels.current());
      if (levels.has(Feature.NAME_ROOM)) {
        NameRoom.check(drafts.all(), store);
      }
      writing = true;
      Notes.save(drafts.all(), store);
      return taken;
    } catch (Refusal | BudgetSpending.Deferral stop) {
      rollBack();
      throw stop;
    } catch (RuntimeException unforeseen) {
      if (writing) {
        throw unforeseen;
      }
      LOG.error("a change could not be applied, and is refused", unforeseen);
      rollBack();
      // The exception's text differs between JVMs, and every member must answer alike.
      throw new Refusal(
          Code.INTERNAL,
          "Tern failed to work out this change, and applied none of it; the input controllers' logs have the cause");
    }
  }

  /**
   * Whether it reaches one resource, or one port and its balancers, or does nothing but delete one
   * tenant.
   */
  private boolean isBoundedByItsTenant(List<Operation> ops, RewriteEstimate estimate) {
    int followers =
        drafts.of(Kind.PORT).size() == 1 && ops.size() == 1
            ? drafts.of(Kind.LOAD_BALANCER).size()
            : 0;
    return (drafts.all().size() - followers <= 1 && carried == null && !estimate.renames())
        || (levels.has(Feature.LARGE_TENANTS)
            && ops.size() == 1
            && ops.getFirst().verb() == Verb.DELETE
            && ops.getFirst().target().kind() == Kind.TENANT);
  }

  /** Closes the change's tab. Call once, when it has its result. */
  public Cost cost(List<Operation> ops, long ticket, Result result) {
    long rules = 0;
    long copies = 0;
    long rebuilt = 0;
    int span = 0;
    if (result instanceof Result.Accepted answer) {
      rules = Objects.requireNonNull(rewrites).cost();
      copies = rewrites.copies();
      rebuilt = rewrites.rebuilt();
      span =
          answer.tenants().isEmpty()
              ? 0
              : store.holdings(answer.tenants().getFirst()).estimate().switches();
    }
    return new Cost(
        Cost.tenantOf(access, ops),
        access.isOperator(),
        store.shares().getOrDefault(access.key(), 1),
        ticket,
        rules,
        copies,
        rebuilt,
        span,
        tab.close(),
        result);
  }

  void rollBack() {
    added.reversed().forEach(store::remove);
    if (carried != null) {
      carried.undo();
    }
    removed.reversed().forEach(store::add);
  }

  /** Records the allocations and releases, and passes on each resource that changed. */
  public void commit(Effects effects) {
    for (int i = 0; i < lastKeys.size(); i++) {
      numbers.gaveOut(Operation.KINDS.get((int) lastKeys.key(i)), lastKeys.value(i));
    }
    ports.commit(drafts.of(Kind.PORT), group, revision);
    if (seatAllocator != null) {
      seatAllocator.commit(group, revision);
      state.upPorts.follow(drafts.of(Kind.PORT));
    }
    adoptDeleted(effects);
    for (Draft draft : drafts.all()) {
      if (draft.replaced && draft.before != null) {
        numbers.release(draft.before, group, levels.current());
      }
    }
    if (levels.has(Feature.RECORDS_OF_WHAT_LEFT)) {
      state.deletions.add(drafts.all(), revision);
      state.marks.commit(drafts.of(Kind.PORT));
      outsideAddresses.commit(group);
      state.moves.add(drafts.of(Kind.SWITCH), store, group);
    }
    report(effects);
  }

  /** Passes on each tenant whose tenures the change has taken into another round. */
  public void forEachRoundEnded(IntConsumer tenant) {
    for (int i = 0; seatAllocator != null && i < seatAllocator.roundsEnded.size(); i++) {
      tenant.accept((int) seatAllocator.roundsEnded.key(i));
    }
  }

  void adoptDeleted(Effects effects) {
    for (Operation op : drafts.adoptions()) {
      for (Switch node :
          state.tombstones.adopt(
              op.target().name(), SwitchSchema.onlyAdoptsFrom(op), revision, group)) {
        effects.saved(node, null, false);
        added.add(node);
      }
    }
  }

  /** Deletions come first. */
  void report(Effects effects) {
    for (Draft draft : drafts.all()) {
      if (draft.replaced && draft.before != null) {
        effects.deleted(draft.before);
      }
    }
    for (Draft draft : drafts.all()) {
      if (draft.after != null && !draft.after.equals(draft.before)) {
        effects.saved(draft.after, draft.encoded, draft.continued() == null);
      }
    }
    if (carried != null) {
      carried.rewritten().forEach(port -> effects.saved(port, null, false));
    }
  }

  /** Adds what would undo the change. It copies and encodes nothing. */
  public void addFormers(List<Former> formers) {
    var writer = access.isOperator() ? Former.Writer.OPERATOR : Former.Writer.TENANT;
    for (Draft draft : drafts.all()) {
      if (draft.before != null && !draft.before.equals(draft.after)) {
        formers.add(Former.of(draft.before, draft.notesBefore, writer));
      }
      if (draft.after != null && draft.continued() == null) {
        formers.add(
            Former.absent(
                draft.after, writer, draft.name.kind() == Kind.TENANT ? putBack : Resource.NO_KEY));
      }
    }
    if (carried != null && !carried.rewritten().isEmpty()) {
      carried.forEach((old, _) -> formers.add(Former.of(old, store.notes(old), writer)));
    }
  }

  /** Receives what a change did. */
  public interface Effects {
    void deleted(Resource resource);

    /** Takes the bytes of its record too, if they are at hand. */
    void saved(Resource resource, byte @Nullable [] encoded, boolean created);
  }

  /** Use it while the store holds the change. */
  public ChangeOutcome outcome() {
    return new ChangeOutcome(state, access, drafts, group, revision, removed, added);
  }

  /** The running guests that it cuts off, by what this member knows of each switch. */
  List<GuestCutoff> cutoffs(Spared which, IntFunction<GuestSight> sight) {
    return new GuestCutoffs(state, drafts, which, sight).find();
  }

  private void assignKey(Draft draft) {
    Resource continued = draft.continued();
    if (continued != null) {
      draft.key = continued.key();
    } else if (draft.live) {
      Kind kind = draft.name.kind();

      int index = Store.index(Numbers.keyedAs(kind));
      draft.key =
          numbers.nextKey(
              kind, lastKeys.getOrDefault(index, numbers.lastKey(kind)), key -> isInUse(kind, key));
      lastKeys.put(index, draft.key);
    }
  }

  private boolean isInUse(Kind kind, int key) {
    if (Schema.of(kind).keys == Schema.Keys.OWN) {
      return store.has(kind, key);
    }
    for (Kind each : IN_TUNNELS) {
      if (store.has(each, key)) {
        return true;
      }
    }
    return false;
  }

  /** A cascade has drafted all that its tenant owns. */
  private void emptyTenants() {
    for (Draft tenant : drafts.of(Kind.TENANT)) {
      if (tenant.before != null && tenant.savedDependants != null) {
        writing = true;
        TenantRemoval.remove(store, tenant.before.key(), tenant.savedDependants);
        tenant.savedDependants.forEach(draft -> draft.cleared = true);
        writing = false;
      }
    }
  }

  private void takeOut(List<Draft> ofKind) {
    for (int i = 0; i < ofKind.size(); i++) {
      Draft draft = ofKind.get(i);
      if (draft.before != null) {
        writing = true;
        if (!draft.cleared) {
          store.remove(draft.before);
        }
        writing = false;
        removed.add(draft.before);
      }
    }
  }

  private void putIn(Kind kind, Resolver resolver) {
    if (kind == Kind.PORT) {
      ports.allocate(drafts.of(kind), resolver);
    } else if (kind == Kind.LOAD_BALANCER) {
      Balancers.prepare(drafts.of(kind), resolver);
    }
    // What the change left alone goes first, so that a clash is laid to an operation that made it.
    putIn(drafts.of(kind), false, resolver);
    putIn(drafts.of(kind), true, resolver);
  }

  private void putIn(List<Draft> ofKind, boolean written, Resolver resolver) {
    for (int i = 0; i < ofKind.size(); i++) {
      Draft draft = ofKind.get(i);
      if (draft.live && (draft.writtenBy >= 0) == written) {
        putIn(draft, resolver);
      }
    }
  }

  private void putIn(Draft draft, Resolver resolver) {
    try {
      Schema<?> schema = Schema.of(draft.name.kind());
      Written written = resolver.resolve(draft);
      Resource resource = schema.build(written);
      if (seatAllocator != null && resource instanceof Port port) {
        resource =
            seatAllocator.migrate(draft, seatAllocator.seat(draft, port, revision), resolver);
      }
      resource = revisions.unlessSame(draft, resource);
      List<Claim> claims = store.claimsOf(resource);
      for (int i = 0; i < claims.size(); i++) {
        Claim claim = claims.get(i);
        Resource owner = store.owner(claim);
        if (owner != null) {
          String holder =
              access.isOperator()
                      || owner.tenant() == access.key()
                      || owner instanceof ExternalNetwork
                  ? ((owner instanceof Subnet || owner instanceof ExternalNetwork)
                              && claim.unique() != SubnetSchema.PREFIXES
                          ? "the gateway of "
                          : "")
                      + nameOf(owner)
                  : "another tenant";
          throw new Refusal(Code.CONFLICT, claim + " is taken by " + holder)
              .in(schema.fieldOf(claim));
        }
      }
      schema.check(resource, written);
      long filtersBefore = store.placedFilters(resource.tenant());
      writing = true;
      draft.encoded = store.add(resource, claims);
      writing = false;
      added.add(resource);
      filtersPlaced += store.placedFilters(resource.tenant()) - filtersBefore;
      SizeCheck.checkFiltersPlaced(filtersPlaced);
      draft.after = resource;
    } catch (Refusal refusal) {
      throw draft.blame(refusal);
    }
  }

  private void checkUnreferenced(Draft draft) {
    if (draft.replaced && draft.before != null) {
      Optional<Resource> referrer = store.firstReferrer(draft.before);
      if (referrer.isPresent()) {
        throw Resolver.inUse(draft, nameOf(referrer.get()));
      }
    }
  }

  /** Works also for a resource whose tenant the change has taken out of the store. */
  private ResourceName nameOf(Resource resource) {
    for (Draft tenant : drafts.of(Kind.TENANT)) {
      if (tenant.before != null
          && tenant.before.key() == resource.tenant()
          && resource.kind().inTenant()) {
        return new ResourceName(resource.kind(), tenant.name.name(), resource.name());
      }
    }
    return store.nameOf(resource);
  }

  public static Transaction begin(State state, Access access, List<Operation> ops, long ticket) {
    return new Transaction(state, access, state.spending.new Tab(state.store, ops, ticket));
  }
}
