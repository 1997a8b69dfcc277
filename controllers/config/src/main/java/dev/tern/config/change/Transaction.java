package dev.tern.config.change;

import dev.tern.config.command.AnswerSpace;
import dev.tern.config.command.Cost;
import dev.tern.config.command.Levels;
import dev.tern.config.command.Result;
import dev.tern.config.command.Reverting;
import dev.tern.config.command.Shortfall;
import dev.tern.config.command.Spared;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.numbers.Numbers;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.config.schema.SwitchSchema;
import dev.tern.config.state.BudgetSpending;
import dev.tern.config.state.State;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Former;
import dev.tern.config.store.NameRoom;
import dev.tern.config.store.Notes;
import dev.tern.config.store.Store;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One change: its steps and checks, in their order. Until {@link #commit} only the store has
 * changed, by a {@link StoreEdit} that a refusal rolls back.
 */
public final class Transaction {
  private static final Logger LOG = LoggerFactory.getLogger(Transaction.class);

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
  private final KeyAllocator keys;
  private final StoreEdit edit;

  /** Null below {@link FeatureLevel#IDENTITY}. */
  private final @Nullable SeatAllocator seatAllocator;

  private @Nullable RewriteEstimate rewrites;

  /** The key that the tenant had in the state to which it is reverted. */
  private int putBack = Resource.NO_KEY;

  private List<Shortfall> notRestored = List.of();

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
    this.keys = new KeyAllocator(state);
    this.seatAllocator = levels.has(Feature.SEATS) ? new SeatAllocator(state) : null;
    this.outsideAddresses = new OutsideAddressAllocator(state, drafts, seatAllocator);
    this.edit =
        new StoreEdit(
            store,
            access,
            drafts,
            ports,
            seatAllocator,
            new Revisions(store, levels.current(), revision));
  }

  /** Call before {@link #run}, if the change is a revert. It may throw a {@link Refusal}. */
  public void reverts(Reverting reverting) {
    access.checkRead(ResourceName.ofTenant(reverting.tenant()));
    reverting.check(store);
    drafts.planned = true;
    putBack = reverting.earlierKey();
    notRestored = reverting.notRestored();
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
        keys.assign(draft);
      }
      SizeCheck sizes = new SizeCheck(store, drafts.all(), levels.current());
      ports.vacate(drafts.of(Kind.PORT));
      outsideAddresses.vacate();
      if (seatAllocator != null) {
        seatAllocator.vacate(drafts.all());
      }
      edit.takeOut();
      edit.putIn(
          new Resolver(
              store, drafts, group, revision, levels.current(), outsideAddresses, new HashMap<>()));
      outsideAddresses.checkSegments();
      if (levels.has(Feature.CHECKED_INTERFACE_MARKS)) {
        state.marks.check(drafts.of(Kind.PORT));
      }
      edit.settleRevisions();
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
        outcome().checkRoom(room, ops, notRestored);
      }
      if (levels.has(Feature.WORK_BY_SWITCH)) {
        rewrites.countFew(revision, tab.watched());
      }
      tab.write(rewrites.bySwitch());
      Notes.check(drafts.all(), store, levels.current());
      if (levels.has(Feature.NAME_ROOM)) {
        NameRoom.check(drafts.all(), store);
      }
      edit.saveNotes();
      return taken;
    } catch (Refusal | BudgetSpending.Deferral stop) {
      edit.rollBack();
      throw stop;
    } catch (RuntimeException unforeseen) {
      if (edit.isHalfway()) {
        throw unforeseen;
      }
      LOG.error("a change could not be applied, and is refused", unforeseen);
      edit.rollBack();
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
    return (drafts.all().size() - followers <= 1
            && drafts.subnetMove() == null
            && !estimate.renames())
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

  /** Records the allocations and releases, and passes on each resource that changed. */
  public void commit(Effects effects) {
    keys.commit();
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
        edit.added.add(node);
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
    SubnetMove carried = drafts.subnetMove();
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
    SubnetMove carried = drafts.subnetMove();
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
    return new ChangeOutcome(state, access, drafts, group, revision, edit.removed, edit.added);
  }

  /** The running guests that it cuts off, by what this member knows of each switch. */
  List<GuestCutoff> cutoffs(Spared which, IntFunction<GuestSight> sight) {
    return new GuestCutoffs(state, drafts, which, sight).find();
  }

  public static Transaction begin(State state, Access access, List<Operation> ops, long ticket) {
    return new Transaction(state, access, state.spending.new Tab(state.store, ops, ticket));
  }
}
