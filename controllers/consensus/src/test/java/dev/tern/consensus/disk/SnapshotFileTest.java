package dev.tern.consensus.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.consensus.StateMachine.Image;
import dev.tern.consensus.StateMachine.Part;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFileTest {
  private static final SnapshotFile.Header HEADER = new SnapshotFile.Header(7, false, 8, 0);

  @TempDir Path root;
  private final List<Integer> written = new ArrayList<>();

  private Image image(int... parts) {
    return new Image() {
      @Override
      public void writeTo(OutputStream out) throws IOException {
        out.write("head".getBytes(UTF_8));
      }

      @Override
      public List<Part> parts() {
        return Arrays.stream(parts).mapToObj(id -> new Part(id, out -> write(out, id))).toList();
      }
    };
  }

  private void write(OutputStream out, int part) throws IOException {
    written.add(part);
    out.write((" " + part).getBytes(UTF_8));
  }

  private SnapshotFile create(String folder, Image image, @Nullable SnapshotFile previous)
      throws IOException {
    return SnapshotFile.create(
        Files.createDirectory(root.resolve(folder)), HEADER, image, previous);
  }

  @Test
  void aPartIsWrittenOnceAndOutlivesItsFirstSnapshot() throws IOException {
    SnapshotFile second = create("b", image(2, 3), create("a", image(1, 2), null));
    assertThat(written).containsExactly(1, 2, 3);
    PathUtils.deleteDirectory(root.resolve("a"));
    assertThat(SnapshotFile.check(second.path())).isEqualTo(second);
    try (var image = second.openImage()) {
      PathUtils.deleteDirectory(root.resolve("b"));
      assertThat(image).hasContent("head 2 3");
    }
    create("c", image(3), second);
    assertThat(written).containsExactly(1, 2, 3, 3);
  }

  @Test
  void aPartThatHasGoneMissingIsWrittenAgain() throws IOException {
    SnapshotFile first = create("a", image(1, 2), null);
    Files.delete(first.path().resolveSibling(first.parts().getLast().name()));
    SnapshotFile second = create("b", image(1, 2), first);
    assertThat(written).containsExactly(1, 2, 2);
    assertThat(SnapshotFile.check(second.path())).isEqualTo(second);
  }

  @Test
  void aDamagedPartIsWrittenAgain() throws IOException {
    SnapshotFile first = create("a", image(1, 2), null);
    Path part = first.path().resolveSibling(first.parts().getLast().name());
    byte[] bytes = Files.readAllBytes(part);
    bytes[bytes.length - 1] ^= 1;
    Files.write(part, bytes);
    assertDamaged(first);

    SnapshotFile second = create("b", image(1, 2), first);
    assertThat(SnapshotFile.check(second.path())).isEqualTo(second);
    assertThat(written).containsExactly(1, 2, 2);
  }

  @Test
  void anyDamageToAnyFileIsFound() throws IOException {
    SnapshotFile snapshot = create("a", image(1, 2), null);
    List<Path> files = new ArrayList<>(List.of(snapshot.path()));
    snapshot.parts().forEach(part -> files.add(snapshot.path().resolveSibling(part.name())));
    for (Path file : files) {
      byte[] whole = Files.readAllBytes(file);
      for (int position = 0; position < whole.length; position++) {
        byte[] flipped = whole.clone();
        flipped[position] ^= 1;
        for (byte[] bad : List.of(flipped, Arrays.copyOf(whole, position))) {
          Files.write(file, bad);
          assertDamaged(snapshot);
        }
      }
      Files.write(file, whole);
    }
    Files.delete(files.getLast());
    assertDamaged(snapshot);
  }

  private static void assertDamaged(SnapshotFile snapshot) {
    assertThatThrownBy(() -> SnapshotFile.check(snapshot.path()))
        .isInstanceOf(DamagedException.class);
  }

  @Test
  void aBackupHasThePartsInOneFile() throws IOException {
    Path backup = root.resolve("backup");
    try (var out = Files.newOutputStream(backup)) {
      SnapshotFile.write(out, HEADER, image(1, 2));
    }
    try (var image = SnapshotFile.check(backup).openImage()) {
      assertThat(image).hasContent("head 1 2");
    }
  }
}
