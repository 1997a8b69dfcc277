package dev.tern.model;

import dev.tern.node.ArrayBuf;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/**
 * A resource as bytes: kind, tenant, key, name and revision, then the fields that its kind began
 * with, in a fixed order. Later fields follow as additions, each a tag and a value, and only if
 * they are set. So a resource without any has the bytes that it always had. Release 0.2.0 ignores
 * additions at the end of a record.
 */
public final class ResourceCodec {
  private ResourceCodec() {}

  public static void write(ByteBuf out, Resource resource) {
    write(out, resource, resource.revision());
  }

  public static Resource withRevision(Resource resource, long revision) {
    return read(ArrayBuf.of(Wire.toBytes(out -> write(out, resource, revision))));
  }

  private static void write(ByteBuf out, Resource resource, long revision) {
    writeIdentity(out, resource.kind(), resource.tenant(), resource.key());
    Wire.writeString(out, resource.name());
    Wire.writeVarLong(out, revision);
    resource.writeFields(out);
  }

  /** Reads a resource that takes up the rest of the buffer. */
  public static Resource read(ByteBuf in) {
    Resource resource = readWithoutAdditions(in);
    while (in.isReadable()) {
      int tag = in.readByte();
      Resource added = resource.withAddition(tag, in);
      if (added == null) {
        throw new IllegalArgumentException(
            "field " + tag + " of a " + resource.kind() + " needs a newer version of Tern");
      }
      resource = added;
    }
    return resource;
  }

  /** Reads a resource as releases up to 0.2.0 wrote it, which tells its own end. */
  public static Resource readWithoutAdditions(ByteBuf in) {
    return Kind.read(in)
        .reader
        .read(
            Wire.readVarInt(in),
            Wire.readVarInt(in),
            Wire.readString(in),
            Wire.readVarLong(in),
            in);
  }

  static void writeIdentity(ByteBuf out, Kind kind, int tenant, int key) {
    Wire.writeVarLong(out.writeByte(kind.id()), tenant);
    Wire.writeVarLong(out, key);
  }
}
