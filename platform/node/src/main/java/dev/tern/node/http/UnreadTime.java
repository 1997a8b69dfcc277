package dev.tern.node.http;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;

/**
 * How long requests lay in the kernel before one thread read them. Only the kernel knows. A thread
 * that was on time a moment ago still is, and need not ask.
 */
final class UnreadTime {
  private static final long MOMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long LONG_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final FastThreadLocal<UnreadTime> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected UnreadTime initialValue() {
          return new UnreadTime();
        }
      };

  private final EpollTcpInfo info = new EpollTcpInfo();
  private long onTimeUntilNanos = System.nanoTime();

  private UnreadTime() {}

  /**
   * Call on the channel's thread.
   *
   * @param first whether it is the connection's first request, which also waited to be accepted
   * @param restedNanos how long the connection was quiet. After a pause of the process, another
   *     connection's fresh request may be read before this one's old request.
   */
  static long nanos(EpollSocketChannel channel, boolean first, long restedNanos, long nowNanos) {
    UnreadTime own = OF_THREAD.get();
    boolean onTime = !first && restedNanos < LONG_REST_NANOS && nowNanos - own.onTimeUntilNanos < 0;
    if (onTime || !channel.isOpen()) {
      return 0;
    }
    long unread = TimeUnit.MILLISECONDS.toNanos(channel.tcpInfo(own.info).lastDataRecv());
    own.onTimeUntilNanos = unread <= MOMENT_NANOS && !first ? nowNanos + MOMENT_NANOS : nowNanos;
    return unread;
  }
}
