package dev.tern.config.change;

import dev.tern.config.command.Altered;
import dev.tern.config.command.Altered.Step;
import dev.tern.config.command.AnswerSpace;
import dev.tern.config.command.Answers;
import dev.tern.config.command.Result;
import dev.tern.config.command.Shortfall;
import dev.tern.config.field.Fields;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.config.schema.View;
import dev.tern.config.schema.Views;
import dev.tern.config.state.State;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Notes;
import dev.tern.config.store.Store;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a change did, as its answer, the events and the audit trail tell it. */
public final class ChangeOutcome {
  private final State state;
  private final Store store;
  private final Access access;
  private final Drafts drafts;
  private final long group;
  private final long revision;
  private final List<Resource> removed;
  private final List<Resource> added;

  ChangeOutcome(
      State state,
      Access access,
      Drafts drafts,
      long group,
      long revision,
      List<Resource> removed,
      List<Resource> added) {
    this.state = state;
    this.store = state.store;
    this.access = access;
    this.drafts = drafts;
    this.group = group;
    this.revision = revision;
    this.removed = removed;
    this.added = added;
  }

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
        withRepeated(reached(false), state.moves::tenantsOf),
        withRepeated(
            reached(true), key -> state.moves.formerDatapathsOf(key, store, state.tombstones)));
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
    SubnetMove carried = drafts.subnetMove();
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

  Revoking revoking() {
    return Revocations.judge(drafts.all());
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
  void checkRoom(AnswerSpace room, List<Operation> ops, List<Shortfall> notRestored) {
    if (state.levels.has(Feature.ANSWER_ROOM_BY_SIZE)) {
      room.check(
          ops,
          answer(
                  draft ->
                      new Views(store).fields(Objects.requireNonNull(draft.after), Notes.of(draft)))
              .naming(notRestored),
          drafts.all().stream().anyMatch(draft -> Revocations.takesAway(draft, store))
              || (room.takesRepeat() && mayRepeatARevocation(ops)));
    } else if (!OlderRevocations.pass(
        room,
        state.levels.current(),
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
}
