package dev.tern.model;

import dev.tern.node.ProtocolException;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds constants by their {@link StoredId}. */
public final class StoredIds<E extends StoredId> {
  private final String what;
  private final List<@Nullable E> byId =
      new ArrayList<>(Collections.nCopies(Byte.MAX_VALUE + 1, null));

  public StoredIds(String what, List<E> constants) {
    this.what = what;
    for (E constant : constants) {
      E other = byId.set(constant.id(), constant);
      if (other != null) {
        throw new IllegalStateException(other + " and " + constant + " have the same stored id");
      }
    }
  }

  /** Reads an id of one byte. */
  public E read(ByteBuf in) {
    return get(in.readByte());
  }

  public E get(int id) {
    E constant = id < 0 ? null : byId.get(id);
    if (constant == null) {
      throw new ProtocolException(what + " " + id + " needs a newer version of Tern");
    }
    return constant;
  }
}
