package dev.tern.config.change;

import dev.tern.config.command.Altered;
import dev.tern.config.command.Altered.Step;
import dev.tern.config.command.AnswerSpace;
import dev.tern.config.command.Answers;
import dev.tern.config.command.Cost;
import dev.tern.config.command.Levels;
import dev.tern.config.command.Result;
import dev.tern.config.command.UpPorts;
import dev.tern.config.field.Fields;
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
import dev.tern.config.schema.View;
import dev.tern.config.schema.Views;
import dev.tern.config.schema.Written;
import dev.tern.config.state.BudgetSpending;
import dev.tern.config.state.Deletions;
import dev.tern.config.state.InterfaceMarks;
import dev.tern.config.state.State;
import dev.tern.config.state.SwitchMoves;
import dev.tern.config.state.Tombstones;
import dev.tern.config.store.Draft;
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
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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

  private final Store store;
  private final Numbers numbers;
  private final Deletions deletions;
  private final InterfaceMarks marks;
  private final Tombstones tombstones;
  private final SwitchMoves moves;
  private final Access access;
  private final long group;
  private final long revision;
  private final @Nullable Long mostRules;
  private final Levels levels;
  private final UpPorts upPorts;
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

  /** Whether the store is halfway through a write, which {@link #rollBack} cannot undo. */
  private boolean writing;

  /** It may cut off no running guest. */
  public boolean mustSpare;

  /** That does not hold for a port that it leaves disabled. */
  public boolean sparesOnlyEnabled;

  /** See {@code Command.Sparing.BLIND_TYPE}. */
  public boolean sparesBlindly;

  /**
   * By a switch's key. The log does not know which guests go unseen, so only dry runs have this.
   */
  @Nullable IntFunction<GuestSight> sight;

  public AnswerSpace room = AnswerSpace.ENOUGH;

  Transaction(State state, Access access, BudgetSpending.Tab tab) {
    this.tab = tab;
    this.store = state.store;
    this.numbers = state.numbers;
    this.deletions = state.deletions;
    this.marks = state.marks;
    this.tombstones = state.tombstones;
    this.moves = state.moves;
    this.access = access;
    this.group = state.position.group() + 1;
    this.revision = state.revision + 1;
    this.upPorts = state.upPorts;
    this.levels = state.levels;
    this.mostRules = state.rulesPerChange;
    this.drafts = new Drafts(state, access);
    this.ports = new PortAllocator(state);
    this.revisions = new Revisions(store, levels.current(), revision);
    this.seatAllocator = levels.has(Feature.SEATS) ? new SeatAllocator(state) : null;
    this.outsideAddresses = new OutsideAddressAllocator(state, drafts, seatAllocator);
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
      for (int kind = Operation.KINDS.size() - 1; kind >= 0; kind--) {
        takeOut(drafts.of(Operation.KINDS.get(kind)));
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
      for (int kind = 0; kind < Operation.KINDS.size(); kind++) {
        putIn(Operation.KINDS.get(kind), resolver);
      }
      for (Draft draft : drafts.all()) {
        checkUnreferenced(draft);
      }
      if (levels.has(Feature.CHECKED_INTERFACE_MARKS)) {
        marks.check(drafts.of(Kind.PORT));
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
      List<GuestCutoff> cutoffs = mustSpare ? cutoffs(sparesOnlyEnabled) : List.of();
      if (!cutoffs.isEmpty()) {
        throw new Refusal(GuestCutoff.problem(cutoffs));
      }
      if (room.isLimited()) {
        checkRoom(ops);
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
      upPorts.follow(drafts.of(Kind.PORT));
    }
    adoptDeleted(effects);
    for (Draft draft : drafts.all()) {
      if (draft.replaced && draft.before != null) {
        numbers.release(draft.before, group, levels.current());
      }
    }
    if (levels.has(Feature.RECORDS_OF_WHAT_LEFT)) {
      deletions.add(drafts.all(), revision);
      marks.commit(drafts.of(Kind.PORT));
      outsideAddresses.commit(group);
      moves.add(drafts.of(Kind.SWITCH), store, group);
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
          tombstones.adopt(op.target().name(), SwitchSchema.onlyAdoptsFrom(op), revision, group)) {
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

  /** Receives what a change did. */
  public interface Effects {
    void deleted(Resource resource);

    /** Takes the bytes of its record too, if they are at hand. */
    void saved(Resource resource, byte @Nullable [] encoded, boolean created);
  }

  /** The answer, while the store holds the change. */
  public Result.Accepted answer() {
    return answer(draft -> new Views(store).fields(Objects.requireNonNull(draft.after)));
  }

  private Result.Accepted answer(Function<Draft, Fields> shown) {
    List<View> views = new ArrayList<>(2);
    for (Draft draft : drafts.all()) {
      if (draft.after != null && draft.writtenBy >= 0) {
        views.add(
            new View(
                draft.name,
                draft.after.revision(),
                access.visible(draft.name.kind(), shown.apply(draft).packed())));
      }
    }
    return new Result.Accepted(
        group,
        views,
        withRepeated(reached(false), moves::tenantsOf),
        withRepeated(reached(true), key -> moves.formerDatapathsOf(key, store, tombstones)));
  }

  /** An unchanged write of a switch also reaches what its last move did. */
  private List<Integer> withRepeated(List<Integer> keys, IntFunction<List<Integer>> ofMove) {
    if (drafts.of(Kind.SWITCH).isEmpty()) {
      return keys;
    }
    var all = new TreeSet<>(keys);
    drafts.of(Kind.SWITCH).stream()
        .filter(this::isIdle)
        .forEach(draft -> all.addAll(ofMove.apply(draft.key)));
    return List.copyOf(all);
  }

  /** Call while the store holds the change. */
  public Altered altered(List<Operation> ops) {
    List<Integer> idle = List.of();
    List<Step> others = List.of();
    List<Draft> ofOthers = List.of();
    boolean wrote = false;
    boolean anyIdle = false;
    for (Draft draft : drafts.all()) {
      boolean written = draft.after != null && draft.after.revision() == revision;
      wrote |= written;
      if (draft.writtenBy >= 0) {
        anyIdle |= isIdle(draft);
      } else if (written || draft.after == null) {
        others = others.isEmpty() ? new ArrayList<>() : others;
        others.add(new Step(written ? Verb.PATCH : Verb.DELETE, draft.name));
        ofOthers = ofOthers.isEmpty() ? new ArrayList<>() : ofOthers;
        ofOthers.add(draft);
      }
    }
    if (carried != null && !carried.rewritten().isEmpty()) {
      others =
          carried.rewritten().stream().map(it -> new Step(Verb.PATCH, store.nameOf(it))).toList();
      ofOthers = List.of();
    }
    if (anyIdle) {
      idle =
          IntStream.range(0, ops.size())
              .filter(i -> isIdle(drafts.find(ops.get(i).target())))
              .boxed()
              .toList();
    }
    return PortPlaces.addTo(
        new Altered(wrote ? revision : 0, idle, others), ops, drafts, ofOthers, store);
  }

  /** Call while the store holds the change. */
  List<GuestCutoff> cutoffs(boolean onlyEnabled) {
    List<GuestCutoff> found = new ArrayList<>();
    for (Draft draft : drafts.of(Kind.PORT)) {
      if (draft.before != null) {
        judge(
            draft.name.tenant(),
            draft.before,
            draft.replaced ? null : draft.after,
            onlyEnabled,
            found);
      }
    }
    if (carried != null) {
      carried.forEach(
          (old, now) -> judge(store.name(Kind.TENANT, old.tenant()), old, now, onlyEnabled, found));
    }
    return found;
  }

  private void judge(
      String tenant,
      Resource old,
      @Nullable Resource now,
      boolean onlyEnabled,
      List<GuestCutoff> found) {
    var was = (Port) old;
    String reason = GuestCutoff.reason(was, (Port) now, store, upPorts::isTaken, sparesBlindly);
    if (reason == null && was.enabled() && sight != null) {
      reason = assumedReason(was, (Port) now, sight);
    }
    if (reason != null && !(onlyEnabled && now instanceof Port port && !port.enabled())) {
      found.add(new GuestCutoff(tenant, old.name(), reason));
    }
  }

  private @Nullable String assumedReason(Port was, @Nullable Port now, IntFunction<GuestSight> of) {
    for (GuestSight unseen : List.of(GuestSight.UNADOPTED, GuestSight.UNHEARD)) {
      String reason =
          GuestCutoff.reason(
              was,
              now,
              store,
              at -> upPorts.isTaken(at) || (at != null && of.apply(at.switchKey()) == unseen),
              false);
      if (reason != null) {
        return reason + unseen.remark;
      }
    }
    return null;
  }

  private boolean isIdle(@Nullable Draft draft) {
    return draft != null && draft.after != null && draft.after.revision() != revision;
  }

  public boolean cutsOff() {
    for (Draft draft : drafts.all()) {
      if (!isIdle(draft) && Revocations.cutsOff(draft, store)) {
        return true;
      }
    }
    return false;
  }

  public boolean mayCutOff(long historyBegan) {
    return drafts.all().stream()
        .anyMatch(
            draft ->
                isIdle(draft)
                    ? Revocations.mayRepeatOne(draft)
                    : Revocations.mayCutOff(draft, store, historyBegan));
  }

  /** Call before the notes are saved. */
  private void checkRoom(List<Operation> ops) {
    if (levels.has(Feature.ANSWER_ROOM_BY_SIZE)) {
      room.check(
          ops,
          answer(
              draft ->
                  new Views(store).fields(Objects.requireNonNull(draft.after), Notes.of(draft))),
          drafts.all().stream().anyMatch(draft -> Revocations.takesAway(draft, store))
              || (room.takesRepeat() && mayRepeatARevocation(ops)));
    } else if (!OlderRevocations.pass(
        room,
        levels.current(),
        drafts.all().stream().filter(draft -> !isIdle(draft)).toList(),
        () -> Answers.isShort(ops, answer()))) {
      throw Answers.full("");
    }
  }

  /** Nothing tells whether what a change finds already done once took access away. */
  private boolean mayRepeatARevocation(List<Operation> ops) {
    return drafts.all().stream().allMatch(this::isIdle)
        && ops.stream().anyMatch(op -> op.verb() != Operation.Verb.PATCH || !op.fields().isEmpty());
  }

  /** The keys of the switches, or else the tenants, that the change touched: rising, each once. */
  private List<Integer> reached(boolean switches) {
    Set<Integer> keys = null;
    int last = Resource.NO_KEY;
    for (int i = 0; i < removed.size() + added.size(); i++) {
      Resource resource = i < removed.size() ? removed.get(i) : added.get(i - removed.size());
      int key = switches ? resource.key() : resource.tenant();
      if (resource instanceof Switch == switches
          && key != last
          && !(resource instanceof ExternalNetwork)) {
        if (last != Resource.NO_KEY) {
          keys = keys == null ? new TreeSet<>(List.of(last)) : keys;
          keys.add(key);
        }
        last = key;
      }
    }
    return keys != null ? List.copyOf(keys) : last == Resource.NO_KEY ? List.of() : List.of(last);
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
    return Schema.of(kind).keys == Schema.Keys.OWN
        ? store.has(kind, key)
        : IN_TUNNELS.stream().anyMatch(each -> store.has(each, key));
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
    if (drafts.of(kind).isEmpty()) {
      return;
    }
    if (kind == Kind.PORT) {
      ports.allocate(drafts.of(kind), resolver);
    } else if (kind == Kind.LOAD_BALANCER) {
      Balancers.prepare(drafts.of(kind), resolver);
    }
    // What the change left alone goes first, so that a clash is laid to an operation that made it.
    for (boolean written : new boolean[] {false, true}) {
      for (Draft draft : drafts.of(kind)) {
        if (draft.live && (draft.writtenBy >= 0) == written) {
          putIn(draft, resolver);
        }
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
