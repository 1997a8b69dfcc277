package dev.tern.config.change;

import dev.tern.config.command.Spared;
import dev.tern.config.command.UpPorts;
import dev.tern.config.field.Refusal;
import dev.tern.config.state.State;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the running guests that a change cuts off, while the store holds the change. */
final class GuestCutoffs {
  private final Store store;
  private final UpPorts upPorts;
  private final Drafts drafts;
  private final Spared spared;

  /**
   * By a switch's key. The log does not know which guests go unseen, so only dry runs have this.
   */
  private final @Nullable IntFunction<GuestSight> sight;

  private final List<GuestCutoff> found = new ArrayList<>();

  GuestCutoffs(State state, Drafts drafts, Spared spared, @Nullable IntFunction<GuestSight> sight) {
    this.store = state.store;
    this.upPorts = state.upPorts;
    this.drafts = drafts;
    this.spared = spared;
    this.sight = sight;
  }

  void refuseAny() {
    if (!find().isEmpty()) {
      throw new Refusal(GuestCutoff.problem(found));
    }
  }

  List<GuestCutoff> find() {
    for (Draft draft : drafts.of(Kind.PORT)) {
      if (draft.before != null) {
        judge(draft.name.tenant(), draft.before, draft.replaced ? null : draft.after);
      }
    }
    SubnetMove carried = drafts.subnetMove();
    if (carried != null) {
      carried.forEach((old, now) -> judge(store.name(Kind.TENANT, old.tenant()), old, now));
    }
    return found;
  }

  private void judge(String tenant, Resource old, @Nullable Resource now) {
    var was = (Port) old;
    String reason = GuestCutoff.reason(was, (Port) now, store, upPorts::isTaken, spared.blindly());
    if (reason == null && was.enabled() && sight != null) {
      reason = assumedReason(was, (Port) now, sight);
    }
    if (reason != null && !(spared.onlyEnabled() && now instanceof Port port && !port.enabled())) {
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
}
