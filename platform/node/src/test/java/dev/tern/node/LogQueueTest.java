package dev.tern.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogQueueTest {
  private final CompletableFuture<Void> hung = new CompletableFuture<>();
  private final CompletableFuture<Void> reading = new CompletableFuture<>();
  private final ByteArrayOutputStream reader =
      new ByteArrayOutputStream() {
        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The test reads meanwhile.
        public void write(byte[] bytes, int from, int length) {
          hung.complete(null);
          reading.join();
          super.write(bytes, from, length);
        }
      };
  private final LogQueue queue = new LogQueue(reader).start();
  private final PrintStream log = new PrintStream(queue, false, UTF_8);

  @Test
  void aHungReaderHoldsUpNoLineAndNoExitAndLaterGetsTheLastWordsAndACount() {
    int lines = 2 * LogQueue.MOST_BYTES / 100;
    log.println("first");
    hung.join();
    for (int i = 0; i < lines; i++) {
      log.println("x".repeat(99));
    }
    log.println("last words");
    assertThat(queue.dropped()).isGreaterThanOrEqualTo(lines / 2);
    queue.drain();

    reading.complete(null);
    while (!reader.toString(UTF_8).endsWith("last words\n")) {
      queue.drain();
    }
    List<String> read = reader.toString(UTF_8).lines().toList();
    assertThat(read.getFirst()).isEqualTo("first");
    assertThat(read.get(1)).startsWith("WARN " + queue.dropped() + " lines were dropped");
    assertThat(read.size() - 3 + queue.dropped()).isEqualTo(lines);
  }
}
