package dev.tern.config.change;

import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Views;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Notes;
import dev.tern.config.store.Store;
import dev.tern.model.Resource;
import dev.tern.model.ResourceCodec;
import dev.tern.node.Feature;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides which of a change's resources get its revision: those that then read otherwise than
 * before.
 */
record Revisions(Store store, int level, long next) {
  /** A write that changes nothing keeps the revision, and only such a one may be stale. */
  Resource unlessSame(Draft draft, Resource written) {
    Resource old = draft.continued();
    if (old == null || !draft.revised || !Feature.IDLE_WRITES_KEEP_REVISIONS.at(level)) {
      return written;
    }
    if (store.sameFields(old, written) && Notes.of(draft).equals(store.notes(old))) {
      return old;
    }
    if (draft.staleRead != 0 && draft.readBefore == null) {
      throw stale(draft.staleRead);
    }
    return written;
  }

  /**
   * A parent can change what its dependants show, such as their gateway, or only what they hold
   * unseen, such as a tunnel address. Call this once the store holds the change's end state, since
   * the revision seeds what is allocated.
   *
   * @return those that got another revision, which the store does not have yet
   */
  List<Resource> settle(List<Draft> drafts) {
    List<Resource> revised = new ArrayList<>(0);
    for (Draft draft : drafts) {
      Resource old = draft.continued();
      Resource now = draft.after;
      if (draft.readBefore != null && old != null && now != null) {
        boolean same =
            (now.equals(old) || draft.readBefore.equals(new Views(store).asRead(now)))
                && Notes.of(draft).equals(store.notes(old));
        if (!same && draft.staleRead != 0) {
          throw draft.blame(stale(draft.staleRead));
        }
        long revision = same ? old.revision() : next;
        if (now.revision() != revision) {
          draft.after = ResourceCodec.withRevision(now, revision);
          draft.encoded = null;
          revised.add(draft.after);
        }
      }
    }
    return revised;
  }

  static Refusal stale(long readAt) {
    return new Refusal(
            Code.REVISION,
            "it has changed since it was read at revision "
                + readAt
                + "; read it again, or leave the revision out to overwrite it")
        .in("revision");
  }
}
