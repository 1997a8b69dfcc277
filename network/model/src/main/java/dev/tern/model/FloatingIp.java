package dev.tern.model;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * An outside address for one port.
 *
 * @param port its key, or {@link #NO_KEY} while the address is only reserved
 */
public record FloatingIp(
    int tenant, int key, String name, long revision, OutsideAddress outsideAddress, int port)
    implements Resource {
  @Override
  public Kind kind() {
    return Kind.FLOATING_IP;
  }

  @Override
  public List<Port.Binding> bindings() {
    return outsideAddress.bindings();
  }

  @Override
  public void writeFields(ByteBuf out) {
    outsideAddress.writeTo(out);
    out.writeInt(port);
  }

  static FloatingIp read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new FloatingIp(tenant, key, name, revision, OutsideAddress.read(in), in.readInt());
  }
}
