package dev.tern.consensus;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * The form in which a long command crosses a narrow line in time. The log keeps it so, counts it by
 * its plain length, and applies it plain. Members below feature level 8 cannot read it.
 *
 * <pre>
 * 0xff | plain length (4) | length of the head (1) | plain head | the rest, deflated
 * </pre>
 */
public final class Deflated {
  /** No plain command begins with it. */
  private static final byte MARK = -1;

  private static final int HEADER_BYTES = 6;

  private Deflated() {}

  /** Gives the command itself if it is short, or shrinks little. It may take 0.2 s. */
  public static byte[] ifWorthIt(byte[] command) {
    if (command.length < ReplicatedLog.LONG_COMMAND_BYTES) {
      return command;
    }
    try (var deflater = new Deflater(Deflater.BEST_SPEED)) {
      var room = new byte[command.length / 8 * 7];
      ByteBuffer out = header(room, command.length, 0);
      deflater.setInput(command);
      deflater.finish();
      while (out.hasRemaining() && !deflater.finished()) {
        deflater.deflate(out);
      }
      return deflater.finished() ? Arrays.copyOf(room, out.position()) : command;
    }
  }

  /** Puts a few bytes before a command in either form, without deflating it again. */
  public static byte[] prefixed(byte[] head, byte[] command) {
    var bytes = new byte[head.length + command.length];
    int from = isDeflated(command) ? HEADER_BYTES : 0;
    ByteBuffer out =
        from == 0
            ? ByteBuffer.wrap(bytes)
            : header(bytes, head.length + plainLength(command), head.length + command[from - 1]);
    out.put(head).put(command, from, command.length - from);
    return bytes;
  }

  public static int plainLength(byte[] command) {
    return isDeflated(command) ? ByteBuffer.wrap(command).getInt(1) : command.length;
  }

  public static byte[] plain(byte[] command) {
    if (!isDeflated(command)) {
      return command;
    }
    int headBytes = command[HEADER_BYTES - 1];
    ByteBuffer out = ByteBuffer.allocate(plainLength(command));
    out.put(command, HEADER_BYTES, headBytes);
    try (var inflater = new Inflater()) {
      inflater.setInput(ByteBuffer.wrap(command).position(HEADER_BYTES + headBytes));
      while (out.hasRemaining()) {
        if (inflater.inflate(out) == 0) {
          throw new DataFormatException("it ends early");
        }
      }
      return out.array();
    } catch (DataFormatException e) {
      throw new IllegalStateException("the log has a command that cannot be inflated", e);
    }
  }

  private static boolean isDeflated(byte[] command) {
    return command.length > HEADER_BYTES && command[0] == MARK;
  }

  private static ByteBuffer header(byte[] room, int plainLength, int headBytes) {
    return ByteBuffer.wrap(room).put(MARK).putInt(plainLength).put((byte) headBytes);
  }
}
