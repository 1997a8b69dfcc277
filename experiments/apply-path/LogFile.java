package dev.tern.config;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Log entries in a file, so that two builds can apply the same bytes. */
public final class LogFile {
  public record Entry(long timeMillis, List<byte[]> commands) {}

  public static DataOutputStream create(String path) throws IOException {
    return new DataOutputStream(new BufferedOutputStream(new FileOutputStream(path)));
  }

  public static DataInputStream open(String path) throws IOException {
    return new DataInputStream(new BufferedInputStream(new FileInputStream(path), 1 << 16));
  }

  public static void write(DataOutputStream out, long timeMillis, List<byte[]> commands)
      throws IOException {
    out.writeInt(commands.size());
    out.writeLong(timeMillis);
    for (byte[] command : commands) {
      out.writeInt(command.length);
      out.write(command);
    }
  }

  /** The next entry, or null at the end. */
  public static Entry read(DataInputStream in) throws IOException {
    byte[] head = in.readNBytes(Integer.BYTES);
    if (head.length == 0) {
      return null;
    }
    var entry = new Entry(in.readLong(), new ArrayList<>());
    for (int count = java.nio.ByteBuffer.wrap(head).getInt(); count > 0; count--) {
      byte[] command = new byte[in.readInt()];
      in.readFully(command);
      entry.commands.add(command);
    }
    return entry;
  }
}
