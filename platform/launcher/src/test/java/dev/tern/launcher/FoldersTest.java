package dev.tern.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoldersTest {
  @Test
  void aKeyIsSyncedBeforeItGetsItsNameAndItsFolderAfter(@TempDir Path dir) throws IOException {
    Path events = dir.resolve("events");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      Folders.writePrivate(dir.resolve("ca.key"), "secret");
      recording.dump(events);
    }
    assertThat(
            RecordingFile.readAllEvents(events).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> event.getString("path"))
                .filter(path -> path.startsWith(dir.toString())))
        .satisfiesExactly(
            draft -> assertThat(draft).endsWith(".tmp"),
            folder -> assertThat(folder).isEqualTo(dir.toString()));
  }
}
