package dev.tern.config.store;

import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Views;
import dev.tern.config.table.SmallMap;
import dev.tern.model.Resource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one name stands for as a change goes on, and what is saved for it in the end. */
public final class Draft {
  public final ResourceName name;

  /** The resource before the change. */
  public final @Nullable Resource before;

  private final Store store;
  private @Nullable Fields fields;

  public boolean live;

  /** The name was deleted on the way, so {@link #before} is gone even if the name is live. */
  public boolean replaced;

  /** The last operation that named it, or -1 if it was only reached through another resource. */
  public int writtenBy = -1;

  /** The operation that a problem with it is laid to. */
  public int blame;

  /** Whether it gets a new revision. */
  public boolean revised;

  /** The bits of the kept fields that give way if they are not valid where the port has gone. */
  public long loose;

  /** The change has allocated its MAC. */
  public boolean macAllocated;

  /** Its address comes from a subnet move. */
  public boolean shifted;

  /** The bits of the addresses that an operation gave, which a subnet move then leaves alone. */
  public long pinned;

  /**
   * The last operation to speak of its outside address or external network gave the address, which
   * is then used or refused. It is false below feature level 6.
   */
  public boolean namesOutside;

  /** The revision that an operation says it was read at, if it has another by now; or else 0. */
  public long staleRead;

  /** A put makes it as it may have been read, which holds a state that can be kept but not made. */
  public boolean putBack;

  /** What its operations say that the change must not allocate: see {@link Operation#avoid}. */
  public @Nullable List<Integer> avoided;

  /** Whether another draft has led to it. */
  public boolean reached;

  /** What {@link #before} read as, if {@code Revisions.settle} is to compare that. */
  public @Nullable Fields readBefore;

  /** The drafts of what refers to {@link #before}, once they were asked for. */
  public @Nullable List<Draft> savedDependants;

  /** Whether {@link #before} has left the store with all of its tenant. */
  public boolean cleared;

  public int key = Resource.NO_KEY;

  /** The {@link Notes} of {@link #before}, once the change has replaced them. */
  public Fields notesBefore = Fields.EMPTY;

  public @Nullable Resource after;

  /** {@link #after} as the record of a put, if the store had to encode it anyway. */
  public byte @Nullable [] encoded;

  /** If it is new, how many of its kind its tenant had before the change. */
  public int countBefore;

  /** What its references have resolved to, by the id of their field. */
  public final SmallMap resolved = new SmallMap();

  public Draft(ResourceName name, @Nullable Resource before, Store store) {
    this.name = name;
    this.before = before;
    this.store = store;
    this.live = before != null;
  }

  /**
   * The fields so far, with references still by name. A deleted draft keeps its last ones. The
   * saved ones are read on first use, which must come before the store is touched.
   */
  public Fields fields() {
    if (fields == null) {
      fields = before == null ? Fields.EMPTY : new Views(store).fields(before);
    }
    return fields;
  }

  public void set(Fields replacement) {
    fields = replacement;
  }

  /** The saved resource that this continues, with its key. */
  public @Nullable Resource continued() {
    return replaced ? null : before;
  }

  public boolean isLoose(Field<?> field) {
    return (loose & field.bit()) != 0;
  }

  public Refusal blame(Refusal refusal) {
    return refusal.at(blame, name);
  }
}
