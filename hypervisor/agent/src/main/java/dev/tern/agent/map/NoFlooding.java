package dev.tern.agent.map;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.openflow.SwitchPort;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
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

  // Headers: version, type, length and xid.
  private static final long HELLO = 0x01_00_0008_00000000L;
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

  /**
   * The switch hangs up once it has read all. It refuses only for a port that has changed again.
   */
  private void send(List<SwitchPort> ports) {
    ByteBuf out = Unpooled.buffer().writeLong(HELLO);
    for (SwitchPort port : ports) {
      out.writeLong(PORT_MOD).writeLong((long) port.number() << 48 | port.mac());
      out.writeInt(NO_FLOOD).writeInt(NO_FLOOD).writeZero(8);
    }
    try (var link = SocketChannel.open(UnixDomainSocketAddress.of(ovs.openFlowSocket()))) {
      link.write(out.nioBuffer());
      Channels.newInputStream(link.shutdownOutput()).readAllBytes();
    } catch (IOException e) {
      LOG.warn("cannot turn flooding off: {}", e.toString());
    }
  }
}
