package dev.tern.agent.ovs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SwitchLinkTest {
  /** Open vSwitch keeps the low 16 bits of each length. The rest of a frame is not a message. */
  @Test
  void aFrameOfAnyLengthIsReadWhole(@TempDir Path folder) throws Exception {
    var random = new Random(Long.getLong("tern.seed", 1));
    ByteBuf stream = Unpooled.buffer();
    List<byte[]> frames = new ArrayList<>();
    for (int length = 65_400; length <= 65_549; length++) {
      for (int each : List.of(length, random.nextInt(14, 2000))) {
        frames.add(new byte[each]);
        random.nextBytes(frames.getLast());
        writePacketIn(stream, frames.getLast());
      }
    }
    whileHearing(
        folder,
        stream,
        link -> {
          for (byte[] frame : frames) {
            assertThat(next(link))
                .isInstanceOfSatisfying(
                    PacketIn.class, packet -> assertThat(packet.frame()).isEqualTo(frame));
          }
        });
  }

  @Test
  void whatIsNoMessageEndsOnlyTheConnection(@TempDir Path folder) throws Exception {
    whileHearing(
        folder,
        Unpooled.buffer().writeZero(100),
        link -> assertThatIOException().isThrownBy(() -> next(link)));
  }

  @Test
  void whatASwitchDoesNotReadIsNotKeptWithoutEnd(@TempDir Path folder) throws Exception {
    whileHearing(
        folder,
        Unpooled.buffer(),
        link ->
            assertThatIOException()
                .isThrownBy(
                    () -> {
                      for (int megabytes = 0; megabytes < 32; megabytes++) {
                        link.out().writeZero(1 << 20);
                        link.flush();
                      }
                    }));
  }

  private static void writePacketIn(ByteBuf out, byte[] frame) {
    int start = out.writerIndex();
    out.writeLong(0x0604_0000_0000_0000L).writeInt(0x2320).writeInt(30);
    out.writeShort(0).writeShort(4 + frame.length).writeBytes(frame);
    out.writeZero(-(4 + frame.length) & 7).writeShort(7).writeShort(64).writeZero(60); // A note.
    out.setShort(start + 2, out.writerIndex() - start);
  }

  private static Reply next(SwitchLink link) throws IOException {
    while (true) {
      Reply reply = link.receive(60_000);
      if (reply != null) {
        return reply;
      }
    }
  }

  private static void whileHearing(Path folder, ByteBuf stream, ThrowingConsumer<SwitchLink> test)
      throws Exception {
    Path socket = folder.resolve("mgmt");
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
        var writers = Executors.newSingleThreadExecutor()) {
      server.bind(UnixDomainSocketAddress.of(socket));
      try (var link = new SwitchLink(socket);
          var other = server.accept()) {
        var _ = writers.submit(() -> other.write(stream.nioBuffer()));
        test.accept(link);
      }
    }
  }

  /** A switch that dies with messages unread resets the connection. */
  @Test
  void aConnectionThatWasResetCanBeReadAgain(@TempDir Path folder) throws IOException {
    Path socket = folder.resolve("mgmt");
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(socket));
      try (var link = new SwitchLink(socket)) {
        link.flush();
        server.accept().close();
        assertThatIOException().isThrownBy(() -> link.receive(60_000));
        assertThatIOException().isThrownBy(() -> link.receive(60_000));
      }
    }
  }
}
