package dev.tern.consensus.disk;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The content of the vote file: whose folder this is, and Raft's term and vote.
 *
 * @param cluster 0 until the member has learned the cluster's id
 * @param candidate whom it voted for in this term; empty for no one
 */
record Vote(String member, long cluster, long term, String candidate) {
  static final String FILE = "vote";

  static Vote read(Path file) throws IOException {
    ByteBuf in = FileEnvelope.VOTE.unwrap(file, Files.readAllBytes(file));
    return new Vote(Wire.readString(in), in.readLong(), in.readLong(), Wire.readString(in));
  }

  void write(Path file) throws IOException {
    Durable.replace(
        file,
        FileEnvelope.VOTE.wrap(
            out -> {
              Wire.writeString(out, member);
              Wire.writeString(out.writeLong(cluster).writeLong(term), candidate);
            }));
  }
}
