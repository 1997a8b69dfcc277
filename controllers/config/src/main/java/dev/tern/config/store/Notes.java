package dev.tern.config.store;

import dev.tern.config.field.Fields;
import dev.tern.config.field.Labels;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.Schema;
import dev.tern.config.table.Section;
import dev.tern.config.table.SmallMap;
import dev.tern.model.Kind;
import dev.tern.node.Feature;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The fields of one resource that no rule depends on: its labels, its description and a port's
 * lock. They are kept beside the resource, so the layers below never get them, and a resource
 * without any costs nothing.
 */
public record Notes(Kind kind, int key, Fields fields) {
  /** An image has them in several blocks, since no buffer holds over 2 GB. */
  static final int PER_BLOCK = 16_384;

  /** Those that a live draft has now, without any that are empty or false. */
  public static Fields of(Draft draft) {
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

  /** What they count against {@link Limits#NOTES_PER_TENANT}. */
  static int weight(Kind kind, Fields notes) {
    if (notes.isEmpty() || !kind.inTenant()) {
      return 0;
    }
    Labels labels = notes.getOr(Schema.of(kind).labels, Labels.NONE);
    return labels.length()
        + Limits.MORE_PER_LABEL * labels.values().size()
        + notes.getOr(Schema.of(kind).description, "").length();
  }

  /**
   * Throws a {@link Refusal} if some are too large, or if a tenant's would grow past their limit.
   */
  public static void check(List<Draft> drafts, Store store, int level) {
    if (!anyIn(drafts)) {
      return;
    }
    var growth = new SmallMap();
    for (int i = 0; i < drafts.size(); i++) {
      Draft draft = drafts.get(i);
      if (draft.before != null) {
        growth.addTo(draft.before.tenant(), -weight(draft.name.kind(), store.notes(draft.before)));
      }
      if (draft.after != null) {
        growth.addTo(draft.after.tenant(), weight(draft.name.kind(), of(draft)));
      }
    }
    int most =
        Feature.LARGE_TENANTS.at(level) ? Limits.NOTES_PER_TENANT : Limits.OLDER_NOTES_PER_TENANT;
    for (int i = 0; Feature.NOTES_LIMIT.at(level) && i < growth.size(); i++) {
      int tenant = (int) growth.key(i);
      if (growth.value(i) > 0 && store.noteTable.weight(tenant) + growth.value(i) > most) {
        throw new Refusal(
            Problem.Code.TOO_LARGE,
            "the labels and descriptions of tenant "
                + store.name(Kind.TENANT, tenant)
                + " would count as over "
                + most
                + " characters");
      }
    }
  }

  private static boolean anyIn(List<Draft> drafts) {
    for (int i = 0; i < drafts.size(); i++) {
      if (drafts.get(i).after != null && !of(drafts.get(i)).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Saves those of a change that nothing can refuse any more. */
  public static void save(List<Draft> drafts, Store store) {
    if (store.noteTable.size() == 0 && !anyIn(drafts)) {
      return;
    }
    for (int i = 0; i < drafts.size(); i++) {
      Draft draft = drafts.get(i);
      if (draft.before != null) {
        draft.notesBefore = store.notes(draft.before);
      }
      if (draft.replaced && draft.before != null) {
        store.noteTable.set(draft.before, Fields.EMPTY);
      }
      if (draft.after != null) {
        store.noteTable.set(draft.after, of(draft));
      }
    }
  }

  public static Section of(Store store) {
    return new Section() {
      @Override
      public List<Consumer<ByteBuf>> capture() {
        int count = store.noteTable.size();
        Supplier<List<Notes>> frozen = store.noteTable.freeze();
        List<Notes> all = new ArrayList<>();
        return IntStream.range(0, Math.max(1, Math.ceilDiv(count, PER_BLOCK)))
            .<Consumer<ByteBuf>>mapToObj(
                block ->
                    out -> {
                      synchronized (all) {
                        if (all.isEmpty()) {
                          all.addAll(frozen.get());
                        }
                      }
                      Wire.writeList(
                          out,
                          all.subList(block * PER_BLOCK, Math.min(count, (block + 1) * PER_BLOCK)),
                          (to, notes) ->
                              notes.fields.encode(
                                  to.writeByte(notes.kind.id()).writeInt(notes.key)));
                    })
            .toList();
      }

      @Override
      public void read(ByteBuf in) {
        for (int left = Wire.readCount(in); left > 0; left--) {
          Kind kind = Kind.read(in);
          store.noteTable.load(
              new Notes(kind, in.readInt(), Fields.decode(in, Schema.of(kind).fields)));
        }
      }
    };
  }
}
