package dev.tern.config.numbers;

import dev.tern.config.table.Section;
import dev.tern.node.FeatureLevel;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import org.pcollections.TreePSet;

/**
 * The switches that a lost history had, and this one does not. All that is known of one is its
 * tunnel address, which another's table has named. It may be a gateway, so it holds every free
 * outside address until it is registered or forgotten.
 */
public final class UnknownSwitches implements Section {
  private volatile TreePSet<Integer> awaited = TreePSet.empty();

  /** Those that need no waiting for, though a table that names them may be read only later. */
  private TreePSet<Integer> accounted = TreePSet.empty();

  /** Their tunnel addresses. Any thread may ask. */
  public TreePSet<Integer> awaited() {
    return awaited;
  }

  public void named(int tunnelIp) {
    awaited = accounted.contains(tunnelIp) ? awaited : awaited.plus(tunnelIp);
  }

  /** The address has been a registered switch's, or an operator says that none serves there. */
  public void accountFor(int tunnelIp) {
    awaited = awaited.minus(tunnelIp);
    accounted = accounted.plus(tunnelIp);
  }

  UnknownSwitches copy() {
    var copy = new UnknownSwitches();
    copy.awaited = awaited;
    copy.accounted = accounted;
    return copy;
  }

  @Override
  public int since() {
    return FeatureLevel.STRICT;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    UnknownSwitches frozen = copy();
    return List.of(
        out -> {
          frozen.awaited.forEach(ip -> out.writeBoolean(true).writeInt(ip));
          frozen.accounted.forEach(ip -> out.writeBoolean(false).writeInt(ip));
        });
  }

  @Override
  public void read(ByteBuf in) {
    while (in.isReadable()) {
      if (in.readBoolean()) {
        named(in.readInt());
      } else {
        accountFor(in.readInt());
      }
    }
  }
}
