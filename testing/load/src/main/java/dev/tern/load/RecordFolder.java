package dev.tern.load;

import dev.tern.node.Json;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The files that a load leaves for the checker: {@code groups.jsonl}, the committed order from
 * group 1, and one {@code client-PART.jsonl} of {@link Exchange}s for each generator. Each starts
 * with a line that names the format.
 */
public record RecordFolder(Path path) {
  private static final String HEADER = "{\"format\":1}";

  public Path groups() {
    return path.resolve("groups.jsonl");
  }

  public Path client(int part) {
    return path.resolve("client-" + part + ".jsonl");
  }

  public List<Path> clients() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .filter(file -> file.getFileName().toString().matches("client-\\d+\\.jsonl"))
          .sorted()
          .toList();
    }
  }

  /** Starts one of the files afresh. */
  public BufferedWriter create(Path file) throws IOException {
    Files.createDirectories(path);
    BufferedWriter out = Files.newBufferedWriter(file);
    out.write(HEADER + "\n");
    return out;
  }

  /** The lines of one of the files, after its header. Close the stream. */
  public static Stream<String> lines(Path file) throws IOException {
    BufferedReader in = Files.newBufferedReader(file);
    if (!HEADER.equals(in.readLine())) {
      in.close();
      throw new IOException(file + " is not a record from this version of tern load");
    }
    return in.lines()
        .onClose(
            () -> {
              try {
                in.close();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  public static void append(BufferedWriter out, Object line) throws IOException {
    out.write(Json.MAPPER.writeValueAsString(line));
    out.write('\n');
  }
}
