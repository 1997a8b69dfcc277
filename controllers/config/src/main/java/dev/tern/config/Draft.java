package dev.tern.config;

import dev.tern.model.Resource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one name stands for as a change goes on, and what is saved for it in the end. */
final class Draft {
  final ResourceName name;

  /** The resource before the change. */
  final @Nullable Resource before;

  private final Store store;
  private @Nullable Fields fields;

  boolean live;

  /** The name was deleted on the way, so {@link #before} is gone even if the name is live. */
  boolean replaced;

  /** The last operation that named it, or -1 if it was only reached through another resource. */
  int writtenBy = -1;

  /** The operation that a problem with it is laid to. */
  int blame;

  /** Whether it gets a new revision. */
  boolean revised;

  /** The bits of the kept fields that give way if they are not valid where the port has gone. */
  long loose;

  /** Its address comes from a subnet move. */
  boolean shifted;

  /** An operation gave its address, which a subnet move then leaves alone. */
  boolean pinned;

  /**
   * The last operation to speak of its outside address or external network gave the address, which
   * is then used or refused. It is false below feature level 6.
   */
  boolean namesOutside;

  /** The revision that an operation says it was read at, if it has another by now; or else 0. */
  long staleRead;

  /** A put makes it as it may have been read, which holds a state that can be kept but not made. */
  boolean putBack;

  /** Whether another draft has led to it. */
  boolean reached;

  /** What {@link #before} read as, if {@link Revisions#settle} is to compare that. */
  @Nullable Fields readBefore;

  /** The drafts of what refers to {@link #before}, once they were asked for. */
  @Nullable List<Draft> savedDependants;

  int key = Resource.NO_KEY;
  @Nullable Resource after;

  /** {@link #after} as the record of a put, if the store had to encode it anyway. */
  byte @Nullable [] encoded;

  /** If it is new, how many of its kind its tenant had before the change. */
  int countBefore;

  /** What its references have resolved to, by the id of their field. */
  final SmallMap resolved = new SmallMap();

  Draft(ResourceName name, @Nullable Resource before, Store store) {
    this.name = name;
    this.before = before;
    this.store = store;
    this.live = before != null;
  }

  /**
   * The fields so far, with references still by name. A deleted draft keeps its last ones. The
   * saved ones are read on first use, which must come before the store is touched.
   */
  Fields fields() {
    if (fields == null) {
      fields = before == null ? Fields.EMPTY : new Views(store).fields(before);
    }
    return fields;
  }

  void set(Fields replacement) {
    fields = replacement;
  }

  /** The saved resource that this continues, with its key. */
  @Nullable Resource continued() {
    return replaced ? null : before;
  }

  boolean isLoose(Field<?> field) {
    return (loose & field.bit()) != 0;
  }

  Refusal blame(Refusal refusal) {
    return refusal.at(blame, name);
  }
}
