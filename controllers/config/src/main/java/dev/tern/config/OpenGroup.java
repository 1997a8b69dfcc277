package dev.tern.config;

import dev.tern.config.change.ChangeOutcome;
import dev.tern.config.change.NetEffect;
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
import dev.tern.config.command.Reverting;
import dev.tern.config.command.SavedForm;
import dev.tern.config.command.TokenAct;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.state.BudgetSpending;
import dev.tern.config.state.State;
import dev.tern.config.store.Former;
import dev.tern.model.ConfigRecord;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.model.Tenant;
import dev.tern.node.ArrayBuf;
import dev.tern.node.Digests;
import dev.tern.node.Feature;
import dev.tern.node.Wire;
import dev.tern.stream.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The group that one log entry's changes are joining. */
final class OpenGroup implements Transaction.Effects {
  private static final int USUAL_SAVED_BYTES = 160;

  private final State state;
  private final List<Change> changes = new ArrayList<>();
  private final List<Result.Accepted> answers = new ArrayList<>();
  private final List<Access> callers = new ArrayList<>();
  private final List<Altered> altered = new ArrayList<>();
  private final List<Integer> revoking = new ArrayList<>(0);
  private final List<TokenAct> tokenActs = new ArrayList<>();
  private final List<Former> formers;
  private final NetEffect effect;
  private final ArrayBuf savedBytes;
  private final SavedForm saved;
  private final Heirs heirs;

  /** Whether this becomes a group even with no change. */
  private boolean kept;

  private @Nullable Cost cost;

  /** The count of commands is only for making room. */
  OpenGroup(State state, long timeMillis, int commands) {
    effect = new NetEffect(commands);
    formers = new ArrayList<>(commands);
    savedBytes = ArrayBuf.empty(USUAL_SAVED_BYTES * commands);
    saved = new SavedForm(savedBytes, timeMillis);
    this.state = state;
    heirs = new Heirs(state);
  }

  /** Takes the command that holds the change, if there is one. */
  Result submit(Access access, Change change, @Nullable Logged logged) {
    long ticket = logged == null ? 0 : logged.ticket;
    Transaction transaction = Transaction.begin(state, access, change.ops(), ticket);
    AnswerSpace room = logged == null ? AnswerSpace.ENOUGH : logged.room;
    List<Operation> taken;
    try {
      if (logged != null && logged.precondition != null) {
        logged.precondition.check(
            state.store, state.position.cluster(), access, change.ops().getFirst());
      }
      if (logged != null && logged.reverting != null) {
        transaction.reverts(logged.reverting);
      }
      transaction.room = room;
      transaction.sparing = logged == null ? null : logged.spared;
      taken = transaction.run(change.ops());
    } catch (Refusal refused) {
      boolean replans =
          logged != null
              && logged.reverting != null
              && state.levels.has(Feature.REVERTS_OVERTAKEN_FROM_OUTSIDE);
      Refusal refusal = replans ? Reverting.orOvertaken(refused) : refused;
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
      transaction.addFormers(formers);
      heirs.succeed();
      boolean asSent = taken.equals(change.ops());
      add(
          transaction.outcome(),
          ticket == Command.Resubmit.AT_ONCE ? Access.TERN : access,
          change,
          asSent ? change : new Change(taken, change.idempotencyKey()),
          asSent ? logged : null);
    } catch (Refusal refusal) {
      throw new IllegalStateException("a change was refused after it took effect", refusal);
    }
    cost = transaction.cost(change.ops(), ticket, answers.getLast());
    transaction.forEachRoundEnded(this::renewTenures);
    // A kept answer is read with the retry's operations, and those of a revert are others.
    return logged != null && logged.reverting != null
        ? answers.getLast().withoutResources().naming(logged.reverting.notRestored())
        : answers.getLast();
  }

  /**
   * @param whole the change as an operator would have to write it
   * @param logged the command that has the bytes of that, if one does
   */
  private void add(
      ChangeOutcome outcome, Access caller, Change sent, Change whole, @Nullable Logged logged) {
    if (state.historyBegan != 0 && outcome.mayCutOff(state.historyBegan)) {
      revoking.add(changes.size());
    }
    boolean takesAway = outcome.cutsOff();
    Altered did = outcome.altered(sent.ops());
    Result.Accepted answer =
        outcome.answer().after(did, sent.ops().size(), takesAway, state.levels);
    changes.add(whole);
    callers.add(caller);
    altered.add(did);
    answers.add(answer);
    saved.add(
        logged == null ? Wire.toBytes(out -> Change.encode(out, whole)) : logged.bytes,
        logged == null ? 0 : logged.changeFrom,
        answer,
        did,
        (takesAway ? SavedForm.TAKES_AWAY : 0)
            | (did.isNothing(sent.ops().size()) ? SavedForm.IDLE : 0),
        caller);
  }

  /** The cost of the change that was tried since the last call, if one was. */
  @Nullable Cost takeCost() {
    Cost taken = cost;
    cost = null;
    return taken;
  }

  /** It joins the group that has ended a round, so no switch sees tenures of two. */
  void renewTenures(int tenant) {
    for (Port port : state.numbers.tenures.renew(state.store, tenant)) {
      replace(state.store.get(Kind.PORT, port.key()), port);
    }
  }

  void add(TokenAct act) {
    tokenActs.add(act);
    keep();
  }

  void keep() {
    kept = true;
  }

  /** Lets the tombstones of that name go with this group. An unknown switch goes by its address. */
  void forget(String name) {
    boolean wasDeleted = state.tombstones.forget(name, state.position.group());
    IpAddress ip = state.levels.has(Feature.UNKNOWN_SWITCHES) ? IpAddress.parse(name) : null;
    if (!wasDeleted
        && ip != null
        && !ip.isV6()
        && state
            .datapaths()
            .noneMatch(node -> node.tunnelIp() == ip.toInt() || node.name().equals(name))) {
      state.numbers.unknown.accountFor(ip.toInt());
    } else if (!wasDeleted) {
      throw new Refusal(
          Problem.Code.NOT_FOUND,
          "no deleted switch of that name is waiting to be emptied; delete a switch before you forget it");
    }
    keep();
  }

  void replace(Resource old, Resource now) {
    formers.add(Former.of(old, state.store.notes(old), Former.Writer.OPERATOR));
    state.store.remove(old);
    state.store.add(now);
    rewrote(now);
  }

  /** Passes on a resource that no change has written. */
  void rewrote(Resource now) {
    effect.saved(now, null, false);
    keep();
  }

  @Override
  public void saved(Resource resource, byte @Nullable [] encoded, boolean created) {
    if (created && resource instanceof Switch node) {
      Switch tombstone = state.tombstones.remove(node.datapathId());
      if (tombstone != null) {
        effect.deleted(tombstone);
      }
      heirs.registered(node, tombstone);
    }
    effect.saved(resource, encoded, created);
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
    tokenActs.forEach(saved::add);
    return new Group(
        state.position,
        changes,
        savedBytes.toBytes(),
        answers,
        callers,
        altered,
        revoking,
        records,
        encoded,
        tokenActs,
        formers);
  }
}
