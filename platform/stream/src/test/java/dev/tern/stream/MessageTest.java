package dev.tern.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Endpoint;
import dev.tern.node.NettyHost;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import dev.tern.node.Tuning;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MessageTest {
  private static final Position START = new Position(7, 3, 99);
  private static final Message SUBSCRIBE =
      new Message.Subscribe(new Feed(0, new Shard(1, 2), Shards.NONE), Lane.PROMPT, START);
  private static final List<Message> SAMPLES =
      List.of(
          SUBSCRIBE,
          new Message.SnapshotRequest(
              new Feed(5, new Shard(0, 1), Shards.where(20, index -> index % 3 == 0)),
              Message.ANY_GROUP),
          new Message.SnapshotRequest(new Feed(5, new Shard(0, 1), Shards.NONE), 41),
          new Message.Oldest(40),
          new Message.Answer(Message.Verdict.TOO_OLD, 12),
          new Message.Records(false, 7, 4, 300, List.of(new byte[200], new byte[] {1, 2})),
          new Message.Marker(true, START, 2, 5, -1));

  @Test
  void aDamagedFrameIsRefusedOrMeansExactlyItsBytes() {
    var random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] frame = bytes(SAMPLES.get(i % SAMPLES.size()));
      int damage = i < SAMPLES.size() ? 0 : 1 + random.nextInt(3);
      for (int left = damage; left > 0; left--) {
        frame[4 + random.nextInt(Math.min(30, frame.length - 4))] = (byte) random.nextInt();
      }
      try {
        byte[] again = bytes(read(frame));
        assertThat(bytes(read(again))).isEqualTo(damage == 0 ? frame : again);
      } catch (RuntimeException e) {
        assertThat(damage).isPositive();
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void garbageClosesItsOwnLinkAndNoOther() throws Exception {
    int port;
    try (var probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = probe.getLocalPort();
    }
    try (var host = new NettyHost(null)) {
      var loop = host.newLoop("sender");
      var sender =
          new StreamSender(
              loop, new Endpoint("127.0.0.1", port, false), (_, _) -> {}, Tuning.DEFAULTS);
      CompletableFuture.runAsync(() -> sender.start(START), loop).get();
      CompletableFuture.runAsync(() -> {}, loop).get();
      try (var good = new Socket(InetAddress.getLoopbackAddress(), port)) {
        var random = new Random(2);
        for (int i = 0; i < 20; i++) {
          byte[] garbage = new byte[64];
          random.nextBytes(garbage);
          Unpooled.wrappedBuffer(garbage).setInt(0, i % 2 == 0 ? 64 : -i);
          assertClosedAfter(port, garbage);
        }
        good.getOutputStream().write(bytes(SUBSCRIBE));
        var in = new DataInputStream(good.getInputStream());
        byte[] body = {};
        while (body.length == 0) {
          body = in.readNBytes(in.readInt() - 4);
        }
        assertThat(Message.read(Unpooled.wrappedBuffer(body)))
            .isEqualTo(new Message.Answer(Message.Verdict.ACCEPTED, 3));
      }
    }
  }

  private static void assertClosedAfter(int port, byte[] garbage) throws IOException {
    try (var bad = new Socket(InetAddress.getLoopbackAddress(), port)) {
      bad.getOutputStream().write(garbage);
      // A link left open would get six heartbeats before it was closed for its silence.
      assertThat(bad.getInputStream().readAllBytes()).hasSizeLessThan(12);
    } catch (SocketException reset) {
      assertThat(reset).hasMessageContaining("reset");
    }
  }

  private static Message read(byte[] frame) {
    return Message.read(Unpooled.wrappedBuffer(frame).skipBytes(4));
  }

  private static byte[] bytes(Message message) {
    return ByteBufUtil.getBytes(message.writeTo(Unpooled.buffer()));
  }
}
