package dev.tern.model;

import dev.tern.node.ArrayBuf;
import dev.tern.node.ProtocolException;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/**
 * One resource's state after a group. A group has at most one record for each kind and key, and
 * their order carries no meaning: a consumer applies them all before it computes, and every
 * reference resolves once it has. Deleting a tenant gives a record for everything that it owned.
 */
public sealed interface ConfigRecord {
  /** The first byte of a put, which changes with the format. */
  int PUT_V1 = 1;

  /** The first byte of a delete, which changes with the format. */
  int DELETE_V1 = 2;

  Kind kind();

  /** The key that chooses the logical shard. */
  int tenant();

  int key();

  /** The resource is new, or replaces the one with its kind and key. */
  record Put(Resource resource) implements ConfigRecord {
    /** The bytes of a put, from those of its resource. */
    public static byte[] encode(byte[] resource, int start, int length) {
      byte[] put = new byte[1 + length];
      put[0] = PUT_V1;
      System.arraycopy(resource, start, put, 1, length);
      return put;
    }

    @Override
    public Kind kind() {
      return resource.kind();
    }

    @Override
    public int tenant() {
      return resource.tenant();
    }

    @Override
    public int key() {
      return resource.key();
    }
  }

  /**
   * The resource is gone. A deleted switch is first put as a tombstone; this drops the tombstone.
   */
  record Delete(Kind kind, int tenant, int key) implements ConfigRecord {}

  default byte[] encode() {
    return Wire.toBytes(this::writeTo);
  }

  default void writeTo(ByteBuf out) {
    switch (this) {
      case Put(Resource resource) -> ResourceCodec.write(out.writeByte(PUT_V1), resource);
      case Delete _ ->
          ResourceCodec.writeIdentity(out.writeByte(DELETE_V1), kind(), tenant(), key());
    }
  }

  /**
   * Reads what {@link #encode} wrote.
   *
   * @throws ProtocolException if the bytes are no record
   */
  static ConfigRecord decode(byte[] bytes) {
    ByteBuf in = ArrayBuf.of(bytes);
    try {
      int type = in.readByte();
      return switch (type) {
        case PUT_V1 -> new Put(ResourceCodec.read(in));
        case DELETE_V1 -> new Delete(Kind.read(in), Wire.readVarInt(in), Wire.readVarInt(in));
        default -> throw new ProtocolException("unknown type of configuration record: " + type);
      };
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new ProtocolException("a configuration record is damaged: " + e.getMessage());
    }
  }
}
