package dev.tern.config.store;

import dev.tern.config.field.Fields;
import dev.tern.config.field.Limits;
import dev.tern.config.schema.Schema;
import dev.tern.model.Kind;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.ResourceCodec;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.StoredId;
import dev.tern.model.StoredIds;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a key stood for just before it was written to. A {@link Rewind} undoes the write with it.
 *
 * @param owner its tenant's key. It is the system tenant's for a tenant itself, so that one pass
 *     finds what every tenant's name stood for
 * @param resource null if the write created it
 * @param heirOf if a revert created this tenant, the key of the deleted one that it put back
 */
public record Former(
    Kind kind,
    int owner,
    int key,
    @Nullable Resource resource,
    Fields notes,
    Writer writer,
    int heirOf) {
  /** Who wrote to it. */
  public enum Writer implements StoredId {
    /** Or a compute service, or Tern itself. */
    OPERATOR(0),
    TENANT(1),
    /** Any number of changes, which this member has skipped. */
    UNSEEN(2);

    private static final StoredIds<Writer> BY_ID = new StoredIds<>("writer", List.of(values()));

    private final int id;

    Writer(int id) {
      this.id = id;
    }

    @Override
    public int id() {
      return id;
    }
  }

  /** Stands for a tenant's own notes that were not kept. No change can write one so long. */
  private static final Fields UNKEPT =
      Fields.EMPTY.with(
          Schema.of(Kind.TENANT).description,
          String.format(
              "%-" + (Limits.DESCRIPTION_LENGTH + 1) + "s",
              "(its labels and description of that moment were not kept)"));

  /** Whether a tenant has rewritten itself, which changes only its labels and its description. */
  public boolean isSelfDescription() {
    return kind == Kind.TENANT && writer == Writer.TENANT && resource != null;
  }

  /** The same self-description, in a few bytes once it is deflated. */
  public Former withNotesUnkept() {
    return new Former(kind, owner, key, resource, UNKEPT, writer, heirOf);
  }

  /** Whether these notes of an earlier state only say that the true ones were not kept. */
  public static boolean areUnkept(Fields notes) {
    return notes.equals(UNKEPT);
  }

  public static Former of(Resource old, Fields notes, Writer writer) {
    return new Former(old.kind(), ownerOf(old), old.key(), old, notes, writer, Resource.NO_KEY);
  }

  public static Former absent(Resource created, Writer writer) {
    return absent(created, writer, Resource.NO_KEY);
  }

  public static Former absent(Resource created, Writer writer, int heirOf) {
    return new Former(
        created.kind(), ownerOf(created), created.key(), null, Fields.EMPTY, writer, heirOf);
  }

  /** About what it takes in memory once it has been read, with its place in a table. */
  public long heapBytes() {
    int entries =
        switch (resource) {
          case SecurityGroup group -> group.rules().size();
          case Router router -> router.routes().size();
          case LoadBalancer balancer -> balancer.members().size();
          case Port port -> port.pairs().size();
          case null, default -> 0;
        };
    return (resource == null ? 150 : 600 + 2L * resource.name().length())
        + 150L * entries
        + 2L * Notes.weight(kind, notes);
  }

  static int ownerOf(Resource resource) {
    return resource.kind().inTenant() ? resource.tenant() : Resource.SYSTEM_TENANT;
  }

  /** Leaves out the owner. The bytes are stored, and the reader must be told their length. */
  public void write(ByteBuf out) {
    Wire.writeVarLong(out.writeByte(writer.id()).writeByte(kind.id()), key);
    if (kind == Kind.TENANT) {
      Wire.writeVarLong(out, heirOf);
    }
    if (resource != null) {
      notes.encode(out);
      ResourceCodec.write(out, resource);
    }
  }

  /** Reads one that takes up the rest of the buffer. */
  public static Former read(ByteBuf in, int owner) {
    Writer writer = Writer.BY_ID.read(in);
    Kind kind = Kind.read(in);
    int key = Wire.readVarInt(in);
    int heirOf = kind == Kind.TENANT ? Wire.readVarInt(in) : Resource.NO_KEY;
    Fields notes = in.isReadable() ? Fields.decode(in, Schema.of(kind).fields) : Fields.EMPTY;
    return new Former(
        kind, owner, key, in.isReadable() ? ResourceCodec.read(in) : null, notes, writer, heirOf);
  }
}
