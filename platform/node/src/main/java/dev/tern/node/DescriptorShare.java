package dev.tern.node;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One listener's share of the files that the process may open. Past it, a new connection is closed
 * as soon as it is accepted, so clients cannot take the descriptors that the log and the links
 * need.
 */
public final class DescriptorShare extends ChannelInboundHandlerAdapter {
  public static final int LIMIT =
      Math.clamp(
          ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount(),
          0,
          Integer.MAX_VALUE);

  /** Half of it is for a controller's other listeners, three at most, and half for its own use. */
  private static final int RESERVE = Math.max(Math.min(LIMIT / 2, 2048), LIMIT / 8);

  public static final int FOR_HTTP = LIMIT - RESERVE;
  static final int FOR_LINKS = RESERVE / 6;

  private static final Logger LOG = LoggerFactory.getLogger(DescriptorShare.class);

  private final int share;
  private final AtomicInteger open = new AtomicInteger();
  private boolean warned;

  public DescriptorShare(int share) {
    this.share = share;
  }

  @Override
  public void channelRead(ChannelHandlerContext listener, Object accepted) {
    var connection = (Channel) accepted;
    if (open.get() < share) {
      open.incrementAndGet();
      connection.closeFuture().addListener(_ -> open.decrementAndGet());
      listener.fireChannelRead(connection);
    } else {
      connection.unsafe().closeForcibly();
      if (!warned) {
        warned = true;
        LOG.warn(
            "{} closes connections beyond {}, since this process is limited to {} open files",
            listener.channel().localAddress(),
            share,
            LIMIT);
      }
    }
  }
}
