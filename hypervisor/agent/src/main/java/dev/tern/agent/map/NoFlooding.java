package dev.tern.agent.map;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.openflow.SwitchPort;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bridge whose {@code fail_mode} is changed turns into a learning switch at once. That passes
 * nothing if it learns nothing, which {@code tern-attach} sees to, and floods to no port. Only
 * OpenFlow 1.0 has that flag of a port, and no rule of Tern's heeds it.
 */
final class NoFlooding {
  private static final Logger LOG = LoggerFactory.getLogger(NoFlooding.class);

  private static final int VERSION = 1;

  /** The header: version, type, length and xid. */
  private static final long PORT_MOD = 0x01_0f_0020_00000000L;

  private static final int NO_FLOOD = 1 << 4;

  private final LocalSwitch ovs;
  private final Executor thread = Executors.newSingleThreadExecutor();

  NoFlooding(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  void flag(List<SwitchPort> ports) {
    if (!ports.isEmpty()) {
      thread.execute(() -> send(ports));
    }
  }

  /** The switch refuses for a port that has changed again, and that is then flagged anew. */
  private void send(List<SwitchPort> ports) {
    ByteBuf out = Unpooled.buffer();
    for (SwitchPort port : ports) {
      out.writeLong(PORT_MOD).writeLong((long) port.number() << 48 | port.mac());
      out.writeInt(NO_FLOOD).writeInt(NO_FLOOD).writeZero(8);
    }
    try {
      ovs.tell(VERSION, out);
    } catch (IOException e) {
      LOG.warn("cannot turn flooding off for every port: {}", e.toString());
    }
  }
}
