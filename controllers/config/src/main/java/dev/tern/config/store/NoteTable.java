package dev.tern.config.store;

import dev.tern.config.field.Fields;
import dev.tern.config.table.SharedTable;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * The {@link Notes} of a store's resources, and what they weigh in each tenant. Adding or removing
 * a resource does not touch them.
 */
final class NoteTable {
  /** By {@link Store#id}. */
  private SharedTable<Notes> notes = SharedTable.ofObjects();

  /** By tenant, the {@link Notes#weight} of its notes. */
  private SharedTable<Void> weights = SharedTable.ofNumbers();

  private long edition = SharedTable.newEdition();

  /** Each of the two then copies what it writes to. */
  NoteTable copy() {
    edition = SharedTable.newEdition();
    var copy = new NoteTable();
    copy.notes = notes;
    copy.weights = weights;
    return copy;
  }

  /** The notes as they are now. The table may be written to before they are asked for. */
  Supplier<List<Notes>> freeze() {
    edition = SharedTable.newEdition();
    return notes::inOrder;
  }

  Fields of(Resource resource) {
    Notes found = notes.size() == 0 ? null : notes.get(Store.id(resource));
    return found == null ? Fields.EMPTY : found.fields();
  }

  void set(Resource resource, Fields fields) {
    Fields old = of(resource);
    if (!fields.isEmpty() || !old.isEmpty()) {
      Kind kind = resource.kind();
      Notes next = fields.isEmpty() ? null : new Notes(kind, resource.key(), fields);
      notes = notes.with(edition, Store.id(resource), next);
      weigh(resource.tenant(), Notes.weight(kind, fields) - Notes.weight(kind, old));
    }
  }

  /** {@link #weighLoaded} must follow, once the resources are there too. */
  void load(Notes loaded) {
    notes = notes.with(edition, Store.id(loaded.kind(), loaded.key()), loaded);
  }

  void weighLoaded(ToIntFunction<Notes> tenantOf) {
    notes.forEach(
        each -> weigh(tenantOf.applyAsInt(each), Notes.weight(each.kind(), each.fields())));
  }

  private void weigh(int tenant, int more) {
    if (more != 0) {
      weights = weights.withNumber(edition, tenant, weight(tenant) + more);
    }
  }

  long weight(int tenant) {
    return weights.number(tenant);
  }

  int size() {
    return notes.size();
  }
}
