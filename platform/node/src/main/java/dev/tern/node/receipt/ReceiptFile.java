package dev.tern.node.receipt;

import dev.tern.node.Disk;
import dev.tern.node.DiskTrouble;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a witness's {@link Receipts} across its restarts. All work is on a thread of its own, so a
 * disk that fails or hangs holds up nothing. New receipts are written at once, and synced soon. The
 * file has two halves, and that which was synced last is left alone, so a loss of power spares one.
 */
final class ReceiptFile {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptFile.class);
  private static final int HALF_BYTES = 16 << 10;
  private static final long SYNC_MILLIS = 200;

  private final Path path;
  private final Receipts kept;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("receipt-file").daemon().factory());
  private final AtomicBoolean writeQueued = new AtomicBoolean();

  /** Read only after their givers had left later ones, which may be of another log. */
  private final Receipts overtaken = new Receipts();

  /** Open from a write until the sync. */
  private @Nullable FileChannel open;

  private boolean syncQueued;
  private boolean loaded;
  private volatile @Nullable DiskTrouble trouble;
  private int half;

  private interface Step {
    void run() throws IOException;
  }

  ReceiptFile(Path folder, Receipts kept) {
    this.path = folder.toAbsolutePath().resolve("receipts");
    this.kept = kept;
  }

  /** Adds what the file has to the receipts. Call it first. */
  CompletableFuture<Void> load() {
    return CompletableFuture.runAsync(() -> attempt(this::read), thread);
  }

  List<Receipt> all() {
    return Stream.concat(overtaken.all().stream(), kept.all().stream()).distinct().toList();
  }

  void saveSoon() {
    if (!writeQueued.getAndSet(true)) {
      thread.execute(() -> attempt(this::write));
    }
  }

  private void read() throws IOException {
    if (!Files.exists(path)) {
      Path folder = Files.createDirectories(path.resolveSibling(""));
      Files.write(path, new byte[2 * HALF_BYTES]);
      Disk.sync(folder);
    }
    ByteBuf file = Unpooled.wrappedBuffer(Arrays.copyOf(Files.readAllBytes(path), 2 * HALF_BYTES));
    var saved = new Receipts();
    readHalf(file.readSlice(HALF_BYTES), saved);
    half = readHalf(file, saved) ? 0 : 1;
    for (Receipt receipt : saved.all()) {
      if (!kept.add(receipt)) {
        overtaken.add(receipt);
      }
    }
    loaded = true;
  }

  /** Says whether it had any news. */
  private static boolean readHalf(ByteBuf in, Receipts into) {
    boolean news = false;
    try {
      while (in.isReadable()) {
        news |= into.add(Receipt.readWhole(in));
      }
    } catch (RuntimeException _) {
      // Each receipt is sealed, and they end where one is not.
    }
    return news;
  }

  private void write() throws IOException {
    writeQueued.set(false);
    if (!loaded) {
      read();
    }
    byte[] bytes = Wire.toBytes(out -> kept.all().forEach(each -> each.writeWhole(out)));
    if (open == null) {
      open = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
    FileChannel file = open;
    Channels.newOutputStream(file.position((long) half * HALF_BYTES)).write(bytes);
    if (!syncQueued) {
      syncQueued = true;
      var _ = thread.schedule(() -> attempt(() -> sync(file)), SYNC_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void sync(FileChannel file) throws IOException {
    syncQueued = false;
    open = null;
    try (file) {
      file.force(true);
    }
    half = 1 - half;
    tell(null);
  }

  @Nullable DiskTrouble trouble() {
    return trouble;
  }

  private void tell(@Nullable DiskTrouble now) {
    trouble = now;
    DiskTrouble.setGauge(now);
  }

  private void attempt(Step step) {
    try {
      step.run();
    } catch (IOException e) {
      if (trouble == null) {
        LOG.warn("cannot keep receipts in {}, so a restart loses them: {}", path, e.toString());
      }
      tell(new DiskTrouble("it cannot save its receipts: " + e.getMessage(), false));
      if (!writeQueued.getAndSet(true)) {
        var _ = thread.schedule(() -> attempt(this::write), SYNC_MILLIS, TimeUnit.MILLISECONDS);
      }
    }
  }
}
