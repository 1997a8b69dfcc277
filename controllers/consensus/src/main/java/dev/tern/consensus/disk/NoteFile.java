package dev.tern.consensus.disk;

import dev.tern.consensus.gate.BootNote;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.gate.Promises;
import dev.tern.node.Member;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;

/**
 * Where a member keeps its {@link BootNote}: a file in memory that outlives the process but not the
 * boot. It is named after the member and not its data folder, so that it also speaks against a
 * wrong folder. One write replaces it whole, and no kill can come in the middle of that.
 */
public final class NoteFile implements Closeable {
  private static final int BYTES = 1024;

  final Path path;
  private final String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
  private final RandomAccessFile file;
  private final ByteBuf scratch = Unpooled.buffer(BYTES, BYTES);

  NoteFile(Member member) throws IOException {
    path = pathOf(member);
    Path folder = folder();
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (!Files.getOwner(folder, LinkOption.NOFOLLOW_LINKS)
        .equals(Files.getOwner(Path.of("/proc/self")))) {
      throw new IOException(folder + " belongs to another user; remove it, or set -Dtern.notes");
    }
    file = new RandomAccessFile(path.toFile(), "rw");
  }

  private static Path folder() {
    return Path.of(
        System.getProperty("tern.notes", "/dev/shm/tern-notes-" + System.getProperty("user.name")));
  }

  /** Deleting this file has the effect of a reboot. */
  public static Path pathOf(Member member) {
    String name = member.name() + "_" + member.host() + "_" + member.port();
    return folder().resolve(URLEncoder.encode(name, StandardCharsets.UTF_8));
  }

  /** Returns null if there is no readable note from this boot. */
  @Nullable BootNote read() {
    try {
      ByteBuf in = FileEnvelope.NOTE.unwrap(path, Files.readAllBytes(path));
      if (!Wire.readString(in).equals(bootId)) {
        return null;
      }
      var promises =
          new Promises(
              in.readLong(),
              in.readLong(),
              Wire.readString(in),
              new LogEnd(in.readLong(), in.readLong()));
      return new BootNote(promises, in.readBoolean());
    } catch (IOException e) {
      return null;
    }
  }

  /** One thread at a time. */
  void write(BootNote note) throws IOException {
    Promises promises = note.promises();
    file.seek(0);
    file.write(
        FileEnvelope.NOTE
            .wrapIn(
                scratch,
                out -> {
                  Wire.writeString(out, bootId);
                  Wire.writeString(
                      out.writeLong(promises.cluster()).writeLong(promises.term()),
                      promises.vote());
                  out.writeLong(promises.log().term()).writeLong(promises.log().index());
                  out.writeBoolean(note.complete());
                  out.writeZero(BYTES - Integer.BYTES - out.writerIndex());
                })
            .array());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
