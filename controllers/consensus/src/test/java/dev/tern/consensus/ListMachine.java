package dev.tern.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.node.Member;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Keeps every command, and answers with its position. */
final class ListMachine implements StateMachine<Integer> {
  static final int COMMANDS_PER_PART = 40;

  static final String BREAK = "a new history";

  /** After this command no history can start, until the next. */
  static final String TOO_LOW = "too low";

  static final String RAISE = "raise";

  /** While set, a command takes long enough to apply to make a snapshot due. */
  volatile boolean slow;

  /** Gives null until every lower controller has had the time to call. */
  Supplier<List<Member>> callers = List::of;

  CompletableFuture<Void> mayLoad = CompletableFuture.completedFuture(null);

  /** What the last history that it opened had to clear. */
  volatile long openedPast;

  final AtomicInteger terms = new AtomicInteger();

  private final List<String> commands = new ArrayList<>();
  private long cluster;
  private int restores;

  synchronized List<String> commands() {
    return List.copyOf(commands);
  }

  synchronized long cluster() {
    return cluster;
  }

  synchronized int restores() {
    return restores;
  }

  @Override
  public List<Member> callers() {
    return Objects.requireNonNullElse(callers.get(), List.of());
  }

  @Override
  public boolean awaitsCallers() {
    return callers.get() == null;
  }

  @Override
  public synchronized long group() {
    return commands.size();
  }

  @Override
  public synchronized void found(long clusterId) {
    cluster = clusterId;
  }

  @Override
  public synchronized boolean startHistory(long timeMillis, boolean begun) {
    return mayBreak() && commands.add(BREAK);
  }

  @Override
  public void leaderBegins(long timeMillis) {
    terms.incrementAndGet();
  }

  private boolean mayBreak() {
    return commands.lastIndexOf(TOO_LOW) <= commands.lastIndexOf(RAISE);
  }

  @Override
  public synchronized Opening openHistory(boolean restored, long inReceipts) {
    openedPast = inReceipts;
    return mayBreak() ? Opening.plain() : new Opening(0, 0, List.of(RAISE.getBytes(UTF_8)), false);
  }

  @Override
  public synchronized List<Integer> apply(long timeMillis, List<byte[]> batch) {
    List<Integer> positions = new ArrayList<>();
    for (byte[] command : batch) {
      positions.add(commands.size());
      commands.add(new String(command, UTF_8));
      if (slow) {
        LockSupport.parkNanos(200_000_000);
      }
    }
    return positions;
  }

  @Override
  public synchronized Image capture() {
    List<String> copy = commands();
    long id = cluster;
    return new Image() {
      @Override
      public void writeTo(OutputStream stream) throws IOException {
        var out = new DataOutputStream(stream);
        out.writeLong(id);
        out.writeInt(copy.size());
      }

      @Override
      public List<Part> parts() {
        List<Part> parts = new ArrayList<>();
        for (int from = 0; from < copy.size(); from += COMMANDS_PER_PART) {
          int to = Math.min(copy.size(), from + COMMANDS_PER_PART);
          parts.add(new Part(to, imageOf(copy.subList(from, to))));
        }
        return parts;
      }
    };
  }

  private static Image imageOf(List<String> commands) {
    return stream -> {
      var out = new DataOutputStream(stream);
      for (String command : commands) {
        out.writeUTF(command);
      }
    };
  }

  @Override
  public void restore(InputStream image) throws IOException {
    mayLoad.join();
    load(image);
  }

  private synchronized void load(InputStream image) throws IOException {
    var in = new DataInputStream(image);
    cluster = in.readLong();
    commands.clear();
    for (int left = in.readInt(); left > 0; left--) {
      commands.add(in.readUTF());
    }
    restores++;
  }
}
