package dev.tern.config;

import dev.tern.config.change.NetEffect;
import dev.tern.config.change.SeatAllocator;
import dev.tern.config.change.Transaction;
import dev.tern.config.command.Altered;
import dev.tern.config.command.AnswerSpace;
import dev.tern.config.command.Answers;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Cost;
import dev.tern.config.command.Group;
import dev.tern.config.command.Logged;
import dev.tern.config.command.Result;
import dev.tern.config.command.TokenAct;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.numbers.ReleasedOfports;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.state.BudgetSpending;
import dev.tern.config.state.State;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.model.SwitchAddress;
import dev.tern.model.Tenant;
import dev.tern.node.Digests;
import dev.tern.node.Feature;
import dev.tern.node.Wire;
import dev.tern.stream.Position;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The group that one log entry's changes are joining. */
final class OpenGroup implements Transaction.Effects {
  /** A switch that may hold what a deleted one held. */
  private record Heir(Switch tombstone, Switch node) {}

  private final State state;
  private final List<Change> changes = new ArrayList<>();
  private final List<byte[]> encodedChanges = new ArrayList<>();
  private final List<Result.Accepted> answers = new ArrayList<>();
  private final List<Access> callers = new ArrayList<>();
  private final List<Altered> altered = new ArrayList<>();
  private final BitSet takingAway = new BitSet();
  private final List<Integer> revoking = new ArrayList<>(0);
  private final List<TokenAct> tokenActs = new ArrayList<>();
  private final NetEffect effect = new NetEffect();

  /** Those of the change that is being committed. */
  private final List<Heir> heirs = new ArrayList<>(0);

  private final List<Switch> registered = new ArrayList<>(0);

  /** Whether this becomes a group even with no change. */
  private boolean kept;

  private @Nullable Cost cost;

  OpenGroup(State state) {
    this.state = state;
  }

  /** Takes the command that holds the change, if there is one. */
  Result submit(Access access, Change change, @Nullable Logged logged) {
    long ticket = logged == null ? 0 : logged.ticket;
    Transaction transaction = Transaction.begin(state, access, change.ops(), ticket);
    AnswerSpace room = logged == null ? AnswerSpace.ENOUGH : logged.room;
    try {
      if (logged != null && logged.precondition != null) {
        logged.precondition.check(
            state.store, state.position.cluster(), access, change.ops().getFirst());
      }
      transaction.room = room;
      transaction.mustSpare = logged != null && logged.sparing;
      transaction.sparesOnlyEnabled = logged != null && logged.sparesOnlyEnabled;
      transaction.sparesBlindly = logged != null && logged.sparesBlindly;
      List<Operation> taken = transaction.run(change.ops());
      boolean asSent = taken.equals(change.ops());
      Change saved = asSent ? change : new Change(taken, change.idempotencyKey());
      changes.add(saved);
      callers.add(ticket == Command.Resubmit.AT_ONCE ? Access.TERN : access);
      encodedChanges.add(
          asSent && logged != null
              ? logged.change()
              : Wire.toBytes(out -> Change.encode(out, saved)));
    } catch (Refusal refusal) {
      cost =
          transaction.cost(
              change.ops(),
              ticket,
              new Result.Refused(
                  (!room.takesRefusal()
                              && refusal.problem().code() != Problem.Code.RUNNING
                              && refusal.problem().code() != Problem.Code.OVERLOADED
                          ? Answers.full("")
                          : refusal)
                      .problem()));
      return cost.result();
    } catch (BudgetSpending.Deferral deferral) {
      cost = transaction.cost(change.ops(), ticket, new Result.Deferred(deferral.ticket));
      throw deferral;
    }
    state.revision++;
    try {
      transaction.commit(this);
      succeed();
      Result.Accepted answer = transaction.answer();
      if (state.historyBegan != 0 && transaction.mayCutOff(state.historyBegan)) {
        revoking.add(altered.size());
      }
      boolean takesAway = transaction.cutsOff();
      takingAway.set(altered.size(), takesAway);
      altered.add(transaction.altered(change.ops()));
      answers.add(answer.after(altered.getLast(), change.ops().size(), takesAway, state.levels));
    } catch (Refusal refusal) {
      throw new IllegalStateException("a change was refused after it took effect", refusal);
    }
    cost = transaction.cost(change.ops(), ticket, answers.getLast());
    transaction.forEachRoundEnded(this::renewTenures);
    return answers.getLast();
  }

  /** The cost of the change that was tried since the last call, if one was. */
  @Nullable Cost takeCost() {
    Cost taken = cost;
    cost = null;
    return taken;
  }

  /**
   * Raises the feature level, unless it is that high already. Call it before any change.
   *
   * @param fresh whether the cluster was founded or restored just now
   */
  void raise(int level, boolean fresh) {
    int before = state.levels.current();
    if (level > before) {
      state.levels = state.levels.raisedTo(level, state.position.group() + 1);
    }
    boolean identifies = Feature.INTERFACE_IDS.comesBetween(before, level);
    if (fresh || (identifies && state.revision == 0)) {
      state.numbers.startApart(state.identities(), state.revision > 0);
    }
    if (identifies) {
      rewritePorts(
          old -> old.with(old.binding(), state.identities().ifaceId(old.key(), old.revision())));
    }
    if (Feature.HELD_OUTSIDE_ADDRESSES.comesBetween(before, level)) {
      state.numbers.addresses.releaseFromDownGateways(state.store, state.position.group());
      holdAddressesOfFormerGateways();
    }
    if (Feature.HELD_RANGES.comesBetween(before, level)) {
      state.numbers.holdByRange(state.store);
      if (state.historyBegan != 0) {
        state.suspectLostHistory();
      }
    }
    if (Feature.ALL_RANGES_HELD_AFTER_LOSS.comesBetween(before, level)) {
      state.numbers.ranges.holdEverything(state.historyBegan);
    }
    if (Feature.TENURE_ROUNDS.comesBetween(before, level)) {
      state.numbers.tenures.pastTheFirstRound().forEach(this::renewTenures);
      // Until 0.7.0, a made-up event cursor could have groups recorded that were yet to come.
      state.installed.endAt(state.position.group());
    }
    if (fresh) {
      distrustNumbers();
    }
    if (fresh && Feature.ADOPTIONS_END_AT_RESTORE.at(level)) {
      endAdoptions();
    }
  }

  /** It joins the group that has ended a round, so no switch sees tenures of two. */
  private void renewTenures(int tenant) {
    for (Port port : state.numbers.tenures.renew(state.store, tenant)) {
      replace(state.store.get(Kind.PORT, port.key()), port);
    }
  }

  private void holdAddressesOfFormerGateways() {
    long[] datapaths = state.datapaths().mapToLong(Switch::datapathId).toArray();
    Map<Long, IntSet> left =
        ReleasedOfports.departures(LongStream.of(datapaths), List.of(state.numbers.seats.released));
    for (long datapath : datapaths) {
      if (!left.getOrDefault(ReleasedOfports.slot(datapath, 0), IntSet.of()).isEmpty()) {
        state.numbers.addresses.releaseFromUnconfirmed(
            state.store, datapath, state.position.group());
      }
    }
  }

  /** Since the backup, the cluster that was adopted from may have had the switches again. */
  private void endAdoptions() {
    for (Resource resource : state.store.after(Resource.SYSTEM_TENANT, Kind.SWITCH, "").toList()) {
      if (resource instanceof Switch old && old.adoptFrom() != 0) {
        replace(old, old.unadopted());
      }
    }
    for (Switch old : state.tombstones.unsettled().filter(node -> node.adoptFrom() != 0).toList()) {
      state.tombstones.add(old.unadopted(), state.position.group() + 1);
      effect.saved(old.unadopted(), null, false);
      keep();
    }
  }

  /** Since the backup, another tenant's machine may have been plugged in at a port's number. */
  private void distrustNumbers() {
    var seatAllocator = new SeatAllocator(state);
    rewritePorts(
        port ->
            port.binding() != null && port.binding().byNumber()
                ? seatAllocator.afresh(port)
                : port);
    seatAllocator.commit(state.position.group() + 1, state.revision);
  }

  void add(TokenAct act) {
    tokenActs.add(act);
    keep();
  }

  void keep() {
    kept = true;
  }

  /** Lets the tombstones of that name go with this group. */
  void forget(String name) {
    if (!state.tombstones.forget(name, state.position.group())) {
      throw new Refusal(
          Problem.Code.NOT_FOUND,
          "no deleted switch of that name is waiting to be emptied; delete a switch before you forget it");
    }
    keep();
  }

  private void rewritePorts(UnaryOperator<Port> rewrite) {
    List<Resource> ports =
        state.store.tenants.all().stream()
            .flatMap(tenant -> state.store.after(tenant.key, Kind.PORT, ""))
            .sorted(Comparator.comparingInt(Resource::tenant).thenComparingInt(Resource::key))
            .toList();
    for (Resource resource : ports) {
      Port old = (Port) resource;
      Port port = rewrite.apply(old);
      if (!port.equals(old)) {
        replace(old, port);
      }
    }
  }

  private void replace(Resource old, Resource now) {
    state.store.remove(old);
    state.store.add(now);
    effect.saved(now, null, false);
    keep();
  }

  @Override
  public void saved(Resource resource, byte @Nullable [] encoded, boolean created) {
    if (created && resource instanceof Switch node) {
      if (state.levels.has(Feature.SWITCH_MOVES)) {
        registered.add(node);
      }
      Switch tombstone = state.tombstones.remove(node.datapathId());
      if (tombstone != null) {
        effect.deleted(tombstone);
        heirs.add(new Heir(tombstone, node));
      }
    }
    effect.saved(resource, encoded, created);
  }

  /** It goes through the unsettled releases once, however many datapaths were registered again. */
  private void succeed() {
    if (heirs.isEmpty() && registered.isEmpty()) {
      return;
    }
    long group = state.position.group() + 1;
    for (Heir heir : heirs) {
      state.numbers.addresses.registeredAgain(heir.node.datapathId(), group);
      state.numbers.ranges.registeredAgain(heir.node.datapathId(), group);
    }
    for (ReleasedOfports released :
        heirs.isEmpty() ? List.<ReleasedOfports>of() : state.numbers.released()) {
      released.registeredAgain(heirs.stream().mapToLong(heir -> heir.node.datapathId()), group);
    }
    findHeirsOfBridges();
    if (heirs.isEmpty()) {
      return;
    }
    Map<Long, IntSet> left =
        ReleasedOfports.departures(
            heirs.stream().mapToLong(heir -> heir.tombstone.datapathId()),
            state.levels.has(Feature.DEPARTURES_BY_EVERY_NUMBER)
                ? state.numbers.released()
                : List.of(state.numbers.ofports));
    for (Heir heir : heirs) {

      Set<Integer> gone =
          left.getOrDefault(ReleasedOfports.slot(heir.tombstone.datapathId(), 0), IntSet.of());
      IntStream carried = state.store.referrers(heir.node).stream().mapToInt(Resource::tenant);
      state.successions.add(
          heir.tombstone, heir.node, IntStream.concat(gone.stream().mapToInt(key -> key), carried));
    }
    heirs.clear();
  }

  /**
   * A bridge keeps its rules when it gets another datapath id. Its name or its address tells that
   * it may be the same.
   */
  private void findHeirsOfBridges() {
    Map<String, Switch> byName = new HashMap<>();
    Map<SwitchAddress, Switch> byAddress = new HashMap<>();
    for (Switch node : registered) {
      byName.put(node.name(), node);
      byAddress.put(node.address(), node);
    }
    registered.clear();
    state
        .tombstones
        .unsettled()
        .forEach(
            tombstone ->
                Stream.of(byName.get(tombstone.name()), byAddress.get(tombstone.address()))
                    .filter(Objects::nonNull)
                    .distinct()
                    .forEach(node -> heirs.add(new Heir(tombstone, node))));
  }

  @Override
  public void deleted(Resource resource) {
    if (resource instanceof Switch node) {
      Switch tombstone = node.tombstone(state.revision);
      state.tombstones.add(tombstone, state.position.group() + 1);
      effect.saved(tombstone, null, false);
      return;
    }
    if (resource instanceof Tenant) {
      state.tokens.revokeAll(resource.key());
    }
    effect.deleted(resource);
  }

  /** Numbers the group, unless nothing happened to the resources. */
  @Nullable Group close() {
    if (changes.isEmpty() && !kept) {
      return null;
    }
    state.tombstones.removeSettled().forEach(effect::deleted);
    List<ConfigRecord> records = effect.records();
    List<byte[]> encoded = effect.encoded();
    Position last = state.position;
    long chain = Digests.HASH.hashLongLongToLong(last.chain(), last.group());
    for (byte[] record : encoded) {
      chain = Digests.chain(chain, record);
    }
    state.position = new Position(last.cluster(), last.group() + 1, chain);
    return new Group(
        state.position,
        changes,
        encodedChanges,
        answers,
        callers,
        altered,
        takingAway,
        revoking,
        records,
        encoded,
        tokenActs);
  }
}
