package dev.tern.config.change;

import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Labels;
import dev.tern.config.schema.Schema;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Notes;
import dev.tern.config.store.Store;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.ResourceCodec;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Switch;
import dev.tern.model.Tenant;
import java.util.List;

/** Tells the writes that cut traffic off, by the {@link Loss} that each kind and field declares. */
final class Revocations {
  private Revocations() {}

  /** Call while the store has the draft's old notes, or a change of them goes unseen. */
  static boolean takesAway(Draft draft, Store store) {
    Schema<?> schema = Schema.of(draft.name.kind());
    Resource old = draft.continued();
    if (old != null && draft.after != null) {
      return schema.takesAway(old, store.notes(old), draft.after, Notes.of(draft));
    }
    return (draft.before != null && schema.takesAway(draft.before, null))
        || (draft.after != null && schema.takesAway(null, draft.after));
  }

  /**
   * Judges a whole change, once its notes are saved. What it does not name only follows from the
   * rest. A client may fence a revocation by a tenant's label, as Neutron's driver does.
   */
  static Revoking judge(List<Draft> drafts) {
    int resources = 0;
    String fence = null;
    for (Draft draft : drafts) {
      if (draft.writtenBy < 0) {
        continue;
      } else if (draft.after == null) {
        resources += draft.before == null ? 0 : 1;
        continue;
      }
      Resource old = draft.continued();
      if (old == null) {
        return new Revoking(resources, "it makes " + draft.name);
      }
      Schema<?> schema = Schema.of(draft.name.kind());
      Fields notes = Notes.of(draft);
      for (Field<?> field : schema.giving(old, draft.notesBefore, draft.after, notes)) {
        String words = "it changes the %s of %s".formatted(field.name(), draft.name);
        if (!(old instanceof Tenant && field.equals(schema.labels))
            || notes.require(schema.labels).length()
                > draft.notesBefore.getOr(schema.labels, Labels.NONE).length()) {
          return new Revoking(resources, words);
        }
        fence = words;
      }
      resources += schema.takesAway(old, draft.notesBefore, draft.after, notes) ? 1 : 0;
    }
    return new Revoking(resources, resources == 0 ? fence : null);
  }

  /** Whether the rules from before the change may pass something that those after it do not. */
  static boolean cutsOff(Draft draft, Store store) {
    if (draft.continued() instanceof Port old && draft.after instanceof Port now) {
      return givesUpAnything(old, now);
    }
    return !(draft.after instanceof Switch) && takesAway(draft, store);
  }

  /**
   * Whether the rules of a lost history may pass something that those after the change do not. That
   * history may have made anything of a resource that has not been written since.
   */
  static boolean mayCutOff(Draft draft, Store store, long historyBegan) {
    Resource before = draft.continued();
    Resource after = draft.after;
    if (before == null || after == null) {
      return takesAway(draft, store);
    }
    if (before.kind().inTenant() && before.revision() <= historyBegan) {
      return true;
    }
    return switch (before) {
      case Tenant _, Switch _ -> false;
      case SecurityGroup _ -> takesAway(draft, store);
      case Port old -> givesUpAnything(old, (Port) after);
      default -> !ResourceCodec.withRevision(after, before.revision()).equals(before);
    };
  }

  /** Takes a draft that is left as it was. A write of it may undo a lost one, or repeat a cut. */
  static boolean mayRepeatOne(Draft draft) {
    return draft.writtenBy >= 0
        && !(draft.after instanceof Tenant || draft.after instanceof Switch);
  }

  /**
   * Its switch can change a binding with no field changing, and an unbound port has no interface to
   * lose.
   */
  private static boolean givesUpAnything(Port old, Port now) {
    Port had = old.binding() == null ? old.with(null, now.ifaceId()) : old;
    return Schema.of(Kind.PORT).takesAway(had, Fields.EMPTY, now, Fields.EMPTY)
        || (old.migratingTo() != null && !old.migratingTo().equals(now.migratingTo()))
        || (old.binding() != null && !old.binding().equals(now.binding()));
  }
}
