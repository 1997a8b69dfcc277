package dev.tern.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ArrayBufTest {
  private static final int ROUNDS = 500;

  @Test
  void itWritesAndReadsWhatNettysOwnBufferDoes() {
    ArrayBuf ours = ArrayBuf.empty(0);
    ByteBuf nettys = Unpooled.buffer();
    for (ByteBuf out : List.of(ours, nettys)) {
      var random = new Random(1);
      for (int i = 0; i < ROUNDS; i++) {
        out.writeByte(random.nextInt()).writeInt(random.nextInt()).writeLong(random.nextLong());
        Wire.writeVarLong(out.writeShort(i), random.nextLong() >>> i);
        Wire.writeString(out, "aé€".repeat(i % 50));
        Wire.writeString(out, "a".repeat(i % 19) + (i % 3 == 0 ? "é" : ""));
      }
    }
    assertThat(ours.toBytes()).isEqualTo(ByteBufUtil.getBytes(nettys));

    ByteBuf in = ArrayBuf.of(ours.toBytes());
    for (int i = 0; i < ROUNDS; i++) {
      assertThat(round(in)).isEqualTo(round(nettys));
    }
    assertThat(in.isReadable()).isFalse();
  }

  private static List<Object> round(ByteBuf in) {
    return List.of(
        in.readByte(),
        in.readInt(),
        in.readLong(),
        in.readShort(),
        Wire.readVarLong(in),
        Wire.readString(in),
        Wire.readString(in));
  }

  @Test
  void noReadPassesTheEndThoughTheArrayGoesOn() {
    for (Function<ByteBuf, ?> read :
        List.<Function<ByteBuf, ?>>of(ByteBuf::readInt, ByteBuf::readLong, Wire::readVarLong)) {
      ByteBuf in = ArrayBuf.of(new byte[] {-1, -1, 0, 0, 0, 0, 0, 0, 0}).setIndex(0, 2);
      assertThatThrownBy(() -> read.apply(in)).isInstanceOf(IndexOutOfBoundsException.class);
    }
  }
}
