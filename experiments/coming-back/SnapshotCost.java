import dev.tern.config.ConfigMachine;
import dev.tern.config.Image;
import dev.tern.config.LogFile;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.output.CountingOutputStream;

/**
 * Times loading, capturing and encoding an image: IMAGE. With IMAGE LOG, makes the image from a log
 * that experiments/apply-path wrote.
 */
public final class SnapshotCost {
  public static void main(String[] args) throws IOException {
    var machine = new ConfigMachine();
    Path file = Path.of(args[0]);
    if (args.length > 1) {
      machine.found(1);
      try (var log = LogFile.open(args[1]);
          var out = new BufferedOutputStream(Files.newOutputStream(file))) {
        for (LogFile.Entry entry; (entry = LogFile.read(log)) != null; ) {
          machine.apply(entry.timeMillis(), entry.commands());
        }
        machine.capture().writeTo(out);
      }
      return;
    }
    long start = System.nanoTime();
    try (var in = Files.newInputStream(file)) {
      machine.load(in);
    }
    System.out.printf("load %d ms, %d MB%n", millis(start), Files.size(file) >> 20);
    var threads = ManagementFactory.getThreadMXBean();
    for (int round = 0; round < 4; round++) {
      start = System.nanoTime();
      Image image = machine.capture();
      double captured = (System.nanoTime() - start) / 1e6;
      var out = new CountingOutputStream(OutputStream.nullOutputStream());
      long cpu = threads.getCurrentThreadCpuTime();
      image.writeHead(out);
      System.out.printf(
          "capture %.1f ms, encode %d ms of CPU, %d MB without the answers%n",
          captured, (threads.getCurrentThreadCpuTime() - cpu) / 1_000_000, out.getByteCount() >> 20);
    }
  }

  private static long millis(long startNanos) {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }
}
