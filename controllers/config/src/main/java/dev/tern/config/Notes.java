package dev.tern.config;

import dev.tern.model.Kind;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The fields of one resource that no rule depends on: its labels, its description and a port's
 * lock. They are kept beside the resource, so the layers below never get them, and a resource
 * without any costs nothing.
 */
record Notes(Kind kind, int key, Fields fields) {
  /** Those that a live draft has now, without any that are empty or false. */
  static Fields of(Draft draft) {
    Schema<?> schema = Schema.of(draft.name.kind());
    Fields notes = draft.fields().only(schema.fields.notes());
    if (notes.isEmpty()) {
      return Fields.EMPTY;
    }
    Labels labels = notes.getOr(schema.labels, Labels.NONE);
    try {
      labels.checkSize();
    } catch (Refusal refusal) {
      throw draft.blame(refusal.in(schema.labels));
    }
    notes = labels.equals(Labels.NONE) ? notes.with(schema.labels, null) : notes;
    notes = "".equals(notes.get(schema.description)) ? notes.with(schema.description, null) : notes;
    return notes.getOr(PortSchema.LOCKED, true) ? notes : notes.with(PortSchema.LOCKED, null);
  }

  /** Throws the {@link Refusal} for the first that are too large. */
  static void check(List<Draft> drafts) {
    for (int i = 0; i < drafts.size(); i++) {
      var _ = drafts.get(i).live ? of(drafts.get(i)) : null;
    }
  }

  /** Saves those of a change that nothing can refuse any more. */
  static void save(List<Draft> drafts, Store store) {
    for (int i = 0; i < drafts.size(); i++) {
      Draft draft = drafts.get(i);
      if (draft.replaced && draft.before != null) {
        store.note(draft.name.kind(), draft.before.key(), Fields.EMPTY);
      }
      if (draft.live) {
        store.note(draft.name.kind(), draft.key, of(draft));
      }
    }
  }

  static Section of(Store store) {
    return new Section() {
      @Override
      public Consumer<ByteBuf> capture() {
        Supplier<List<Notes>> frozen = store.freezeNotes();
        return out ->
            Wire.writeList(
                out,
                frozen.get(),
                (to, notes) ->
                    notes.fields.encode(to.writeByte(notes.kind.id()).writeInt(notes.key)));
      }

      @Override
      public void read(ByteBuf in) {
        for (int left = Wire.readCount(in); left > 0; left--) {
          Kind kind = Kind.read(in);
          store.note(kind, in.readInt(), Fields.decode(in, Schema.of(kind).fields));
        }
      }
    };
  }
}
