package dev.tern.node;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.BIG_ENDIAN;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.lang.invoke.VarHandle;
import java.nio.charset.Charset;
import java.util.Arrays;

/**
 * A buffer on the heap for small fields, which needs no release. Netty reaches a byte through six
 * calls that all kinds of buffer share, so the compiler inlines few of them. Here it takes one.
 */
public final class ArrayBuf extends UnpooledHeapByteBuf {
  private static final int LONGEST_VAR_LONG = 10;
  private static final int SHORT_TEXT = 16;
  private static final VarHandle INTS = byteArrayViewVarHandle(int[].class, BIG_ENDIAN);
  private static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, BIG_ENDIAN);

  private byte[] bytes;

  private ArrayBuf(byte[] bytes, int mostBytes) {
    super(UnpooledByteBufAllocator.DEFAULT, bytes, mostBytes);
    this.bytes = bytes;
  }

  /** For reading the bytes, which it does not copy. */
  public static ArrayBuf of(byte[] bytes) {
    return new ArrayBuf(bytes, bytes.length);
  }

  /** It grows as it is written to. */
  public static ArrayBuf empty(int capacity) {
    var buffer = new ArrayBuf(new byte[capacity], Integer.MAX_VALUE);
    buffer.clear();
    return buffer;
  }

  /** A copy of what is yet to be read. */
  public byte[] toBytes() {
    return Arrays.copyOfRange(bytes, readerIndex(), writerIndex());
  }

  @Override
  public ArrayBuf clear() {
    super.clear();
    return this;
  }

  @Override
  public ByteBuf capacity(int capacity) {
    bytes = super.capacity(capacity).array();
    return this;
  }

  @Override
  public byte readByte() {
    int at = readerIndex();
    readerIndex(at + 1);
    return bytes[at];
  }

  @Override
  public int readInt() {
    int at = readerIndex();
    readerIndex(at + Integer.BYTES);
    return (int) INTS.get(bytes, at);
  }

  @Override
  public long readLong() {
    int at = readerIndex();
    readerIndex(at + Long.BYTES);
    return (long) LONGS.get(bytes, at);
  }

  @Override
  public String readString(int length, Charset charset) {
    int at = readerIndex();
    readerIndex(at + length);
    return length == 0 ? "" : new String(bytes, at, length, charset);
  }

  @Override
  public ByteBuf writeByte(int value) {
    int at = roomFor(1);
    bytes[at] = (byte) value;
    return writerIndex(at + 1);
  }

  @Override
  public ByteBuf writeShort(int value) {
    return writeByte(value >> Byte.SIZE).writeByte(value);
  }

  @Override
  public ByteBuf writeInt(int value) {
    int at = roomFor(Integer.BYTES);
    INTS.set(bytes, at, value);
    return writerIndex(at + Integer.BYTES);
  }

  @Override
  public ByteBuf writeLong(long value) {
    int at = roomFor(Long.BYTES);
    LONGS.set(bytes, at, value);
    return writerIndex(at + Long.BYTES);
  }

  @Override
  public ByteBuf writeBytes(byte[] source, int from, int length) {
    int at = roomFor(length);
    System.arraycopy(source, from, bytes, at, length);
    return writerIndex(at + length);
  }

  /** See {@link Wire#writeVarLong}. */
  void writeVarLong(long value) {
    int at = roomFor(LONGEST_VAR_LONG);
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at] = (byte) rest;
    writerIndex(at + 1);
  }

  /** What {@link Wire#writeString} writes, with no copy in between. Returns whether it did. */
  boolean writeIfShortAscii(String text) {
    int length = text.length();
    if (length > SHORT_TEXT) {
      return false;
    }
    int at = roomFor(1 + length);
    int bits = 0;
    for (int i = 0; i < length; i++) {
      bits |= text.charAt(i);
      bytes[at + 1 + i] = (byte) text.charAt(i);
    }
    bytes[at] = (byte) length;
    writerIndex(bits < 0x80 ? at + 1 + length : at);
    return bits < 0x80;
  }

  /** Gives the place to write at. */
  private int roomFor(int length) {
    if (length > bytes.length - writerIndex()) {
      ensureWritable(length);
    }
    return writerIndex();
  }
}
