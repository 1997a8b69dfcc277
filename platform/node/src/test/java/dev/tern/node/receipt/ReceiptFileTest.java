package dev.tern.node.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ReceiptFileTest {
  private static final Receipt RECEIPT = Receipt.of(1, "a", false, 2, 3, 4, 5);

  @TempDir Path folder;

  private List<Receipt> afterRestart() {
    var kept = new Receipts();
    new ReceiptFile(folder, kept).load().join();
    return kept.all();
  }

  @Test
  void aReceiptOutlivesItsProcessAndDamageMakesNoneUp() throws IOException {
    var kept = new Receipts();
    var file = new ReceiptFile(folder, kept);
    file.load().join();
    kept.add(RECEIPT);
    file.saveSoon();
    file.load().join(); // It takes its turn after the write.
    assertThat(afterRestart()).containsExactly(RECEIPT);

    Path path = folder.resolve("receipts");
    byte[] sound = Files.readAllBytes(path);
    for (int position = 0; position < Wire.toBytes(RECEIPT::write).length; position++) {
      byte[] damaged = sound.clone();
      damaged[position] ^= (byte) 0x80;
      Files.write(path, damaged);
      assertThat(afterRestart()).isSubsetOf(RECEIPT);
    }
  }

  @Test
  @Timeout(60)
  void aWriteThatFailsIsTriedAgain() throws IOException, InterruptedException {
    folder = Files.createFile(folder.resolve("obstacle"));
    var kept = new Receipts();
    var file = new ReceiptFile(folder, kept);
    kept.add(RECEIPT);
    file.saveSoon();
    file.load().join();
    Files.delete(folder);
    while (!Files.exists(folder.resolve("receipts")) || afterRestart().isEmpty()) {
      Thread.sleep(50);
    }
    assertThat(afterRestart()).containsExactly(RECEIPT);
  }

  @Test
  void aReceiptThatASlowDiskYieldsLateIsShownBesideItsGiversLaterOne() throws IOException {
    Files.write(folder.resolve("receipts"), Wire.toBytes(RECEIPT::writeWhole));
    var kept = new Receipts();
    var later = Receipt.of(1, "a", false, 3, 9, 4, 5);
    kept.add(later);
    var file = new ReceiptFile(folder, kept);
    file.load().join();
    assertThat(file.all()).containsExactly(RECEIPT, later);
  }
}
