package dev.tern.consensus;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.fail;

import dev.tern.consensus.disk.NoteFile;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.NettyHost;
import dev.tern.node.Tuning;
import dev.tern.node.receipt.Receipt;
import dev.tern.node.receipt.ReceiptKeeper;
import dev.tern.node.receipt.WitnessLinks;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** Real members in this process, on real sockets and files. */
final class Members implements AutoCloseable {
  record Running(NettyHost host, ReplicatedLog<Integer> log, ListMachine machine) {}

  /** A loopback address of its own keeps a member's port free while it is stopped. */
  private final String host =
      ThreadLocalRandom.current()
          .ints(3, 1, 255)
          .mapToObj(part -> "." + part)
          .reduce("127", String::concat);

  private final Path root;
  private Tuning tuning;
  private final Map<String, Member> addresses = new TreeMap<>();
  final Map<String, Running> running = new ConcurrentSkipListMap<>();
  private final Map<String, Path> folders = new TreeMap<>();
  private final List<Member> former = new ArrayList<>();
  private final List<SlowLine> lines = new ArrayList<>();
  private final Set<List<String>> held = ConcurrentHashMap.newKeySet();
  private final Map<String, NettyHost> witnesses = new TreeMap<>();
  private final List<SlowLine> leads = new ArrayList<>();
  private int witnessPort = 1050;
  private boolean testKeepsWitness;
  ClusterFile cluster;
  volatile List<Member> callers = List.of();
  CompletableFuture<Void> mayLoad = CompletableFuture.completedFuture(null);

  Members(Path root, Map<String, Long> tuning, String... names) {
    this.root = root;
    this.tuning = new Tuning(tuning);
    describe(names);
  }

  /** Changes the cluster file that members started from now on will read. */
  void describe(String... names) {
    List<Member> inputs = new ArrayList<>();
    for (String name : names) {
      inputs.add(
          addresses.computeIfAbsent(
              name, _ -> new Member(name, host, 1100 + 10 * addresses.size())));
    }
    cluster = clusterOf(inputs);
  }

  /** For members that are started from now on. */
  void tune(Map<String, Long> settings) {
    tuning = new Tuning(settings);
  }

  private ClusterFile clusterOf(List<Member> inputs) {
    return new ClusterFile(
        ClusterFile.FORMAT,
        "00".repeat(32),
        null,
        false,
        inputs,
        List.of(new Member("logical", host, witnessPort)),
        List.of(new Member("chassis", host, 1060)),
        tuning);
  }

  /** Members started from now on dial each other over slow lines. */
  void slowDown(long bitsPerSecond) throws IOException {
    slowDown(_ -> bitsPerSecond);
  }

  /** A line is as slow as the slower of its two members is just then. */
  void slowDown(ToLongFunction<String> bitsPerSecond) throws IOException {
    for (Member from : cluster.inputs()) {
      for (Member to : cluster.inputs()) {
        int port = cluster.endpoint(to, Member.Service.RAFT).port();
        lines.add(
            new SlowLine(
                host,
                port + lineOffset(from.name()),
                port,
                () ->
                    Math.min(
                        bitsPerSecond.applyAsLong(from.name()),
                        bitsPerSecond.applyAsLong(to.name())),
                () -> held.contains(List.of(from.name(), to.name())),
                () -> held.contains(List.of(to.name(), from.name()))));
      }
    }
  }

  /** Leaves each pair one line. With two, it is chance whether both ends send on the same. */
  void dialOneWay() throws IOException {
    int count = cluster.inputs().size();
    for (int line = 0; line < lines.size(); line++) {
      if (line / count > line % count) {
        lines.get(line).close();
      }
    }
  }

  private int lineOffset(String dialer) {
    return 10 * (addresses.get(dialer).port() - 1000);
  }

  /** The lines of {@link #slowDown} deliver nothing from the first members to the others. */
  void hold(List<String> senders, List<String> receivers) {
    senders.forEach(from -> receivers.forEach(to -> held.add(List.of(from, to))));
  }

  void release(String sender, String receiver) {
    held.remove(List.of(sender, receiver));
  }

  void heal() {
    held.clear();
  }

  private ClusterFile seenBy(String name) {
    return clusterOf(
        cluster.inputs().stream()
            .map(
                peer ->
                    lines.isEmpty() || peer.name().equals(name)
                        ? peer
                        : new Member(peer.name(), host, peer.port() + lineOffset(name)))
            .toList());
  }

  Members found() {
    cluster.inputs().forEach(member -> start(member.name(), true));
    awaitReady();
    return this;
  }

  void start(String... names) {
    for (String name : names) {
      start(name, false);
    }
  }

  void start(String name, boolean found) {
    var process = new NettyHost(cluster, name);
    var machine = new ListMachine();
    machine.callers = () -> callers;
    machine.mayLoad = mayLoad;
    try {
      var log = ReplicatedLog.start(process, seenBy(name), name, data(name), found, machine);
      running.put(name, new Running(process, log, machine));
    } catch (RuntimeException e) {
      process.close();
      throw e;
    }
  }

  void stop(String... names) {
    for (String name : names) {
      Running member = running.remove(name);
      member.log.close();
      member.host.close();
    }
  }

  /** Starts "logical" or "chassis", but only as a witness. */
  void startWitness(String name) {
    testKeepsWitness |= name.equals("logical");
    witnesses.put(name, new NettyHost(null));
    ReceiptKeeper.start(witnesses.get(name), cluster, name, null, _ -> false, _ -> {});
  }

  void stopWitness(String name) {
    witnesses.remove(name).close();
  }

  /** Returns once a witness shows this member's receipt for all that it has applied. */
  void awaitReceipt(String name) {
    long group = machine(name).group();
    awaitShown(all -> all.stream().anyMatch(it -> it.giver().equals(name) && it.group() == group));
  }

  void awaitWitness() {
    awaitShown(_ -> true);
  }

  void leaveWithWitness(Receipt receipt) {
    awaitShown(receipt, all -> all.contains(receipt));
  }

  void awaitShown(Predicate<List<Receipt>> wanted) {
    awaitShown(null, wanted);
  }

  private void awaitShown(@Nullable Receipt given, Predicate<List<Receipt>> wanted) {
    var shown = new AtomicBoolean();
    var witness = cluster.endpoint(cluster.member("logical"), Member.Service.RECEIPTS);
    try (var asker = new NettyHost(null)) {
      var links =
          new WitnessLinks(
              asker.newLoop("asker"),
              () -> List.of(witness),
              () -> given,
              (said, judged) -> {
                shown.compareAndSet(false, wanted.test(said.receipts()));
                judged.run();
              });
      links.keepAsking(true);
      links.hear(() -> {});
      await("the witness", shown::get);
    }
  }

  /** Members started from now on look for the witness where nothing listens. */
  void hideWitness() {
    witnessPort += 20;
    describe(addresses.keySet().toArray(String[]::new));
  }

  /** Lays a line from there to the witness. */
  void showWitness() throws IOException {
    int hidden = cluster.endpoint(cluster.member("logical"), Member.Service.RECEIPTS).port();
    leads.add(new SlowLine(host, hidden, hidden - 20, () -> 1L << 30, () -> false, () -> false));
  }

  /** Takes a running member out of this list, and gives its name a new address and folder. */
  Running disown(String name) {
    former.add(addresses.get(name));
    addresses.put(name, new Member(name, host, 1190));
    folders.put(name, root.resolve(name + "-2"));
    describe(addresses.keySet().toArray(String[]::new));
    return running.remove(name);
  }

  /**
   * What a reboot does to a stopped member. Unless the test has a witness of its own, one that
   * remembers nothing answers it afterwards.
   */
  void loseNote(String name) throws IOException {
    Files.deleteIfExists(NoteFile.pathOf(addresses.get(name)));
    if (!testKeepsWitness) {
      if (witnesses.containsKey("chassis")) {
        stopWitness("chassis");
      }
      startWitness("chassis");
    }
  }

  void wipe(String name) throws IOException {
    PathUtils.deleteDirectory(data(name));
  }

  /** Flips a bit of the log entry that holds this command. */
  void damage(String name, String command) throws IOException {
    try (var segments = Files.newDirectoryStream(data(name).resolve("log"), "*.log")) {
      for (Path segment : segments) {
        byte[] bytes = Files.readAllBytes(segment);
        int at = new String(bytes, ISO_8859_1).indexOf(command);
        if (at >= 0) {
          bytes[at] ^= 1;
          Files.write(segment, bytes);
          return;
        }
      }
    }
    fail("%s is not in the log of %s", command, name);
  }

  /** Stops all that run, and forgets every note. */
  void losePower() throws IOException {
    stop(running.keySet().toArray(String[]::new));
    for (String name : addresses.keySet()) {
      loseNote(name);
    }
  }

  Path data(String name) {
    return folders.getOrDefault(name, root.resolve(name));
  }

  ReplicatedLog<Integer> log(String name) {
    return running.get(name).log;
  }

  /** A field of a running member, for faults that no call brings about. */
  <T> T part(String name, String field, Class<T> type) {
    return fieldOf(name, type, field);
  }

  /** The same, by way of several fields. */
  <T> T fieldOf(String name, Class<T> type, String... path) {
    Object part = log(name);
    for (String field : path) {
      try {
        Field found = part.getClass().getDeclaredField(field);
        found.setAccessible(true);
        part = found.get(part);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("a member has no " + field, e);
      }
    }
    return type.cast(part);
  }

  /** No running member talks to a witness until the result is completed. */
  CompletableFuture<Void> holdWitnessLinks() {
    var freed = new CompletableFuture<Void>();
    for (String name : running.keySet()) {
      var held = new CompletableFuture<Void>();
      fieldOf(name, WitnessLinks.class, "receiptGuard", "witnesses")
          .hear(
              () -> {
                held.complete(null);
                freed.join();
              });
      held.join();
    }
    return freed;
  }

  String leader() {
    List<String> leaders = new ArrayList<>();
    await(
        "a leader",
        () ->
            leaders.addAll(
                running.keySet().stream()
                    .filter(name -> log(name).status().role().equals("leader"))
                    .toList()));
    return leaders.getFirst();
  }

  List<String> followers() {
    return others(leader());
  }

  List<String> others(String than) {
    return running.keySet().stream().filter(name -> !name.equals(than)).toList();
  }

  CompletableFuture<Outcome<Integer>> propose(String name, String command) {
    var outcome = new CompletableFuture<Outcome<Integer>>();
    log(name).propose(command.getBytes(UTF_8), false, outcome::complete);
    return outcome;
  }

  /** Tries again after each refusal, as a client would. */
  void save(String name, String command) {
    await(
        command + " to be saved",
        () -> !(propose(name, command).join() instanceof Outcome.Refused<Integer>));
  }

  /** Everything acknowledged so far, as one member has it. */
  List<String> read(String name) {
    await(name + " to read", () -> log(name).readBarrier().handle((_, e) -> e == null).join());
    return running.get(name).machine.commands();
  }

  ListMachine machine(String name) {
    return running.get(name).machine;
  }

  void awaitReady() {
    await("all to be ready", () -> running.values().stream().allMatch(each -> each.log.ready()));
  }

  void awaitWaiting(String name, String reason) {
    await(
        name + " to wait for: " + reason,
        () -> String.valueOf(log(name).status().waitingFor()).contains(reason));
  }

  /** As an operator who is asked to. */
  void vouchOnceAsked(String name) {
    awaitWaiting(name, "trust-disk");
    log(name).trustDisk().join();
  }

  void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        fail(
            "gave up waiting for %s: %s",
            what, running.values().stream().map(each -> each.log.status()).toList());
      }
      LockSupport.parkNanos(2_000_000);
    }
  }

  @Override
  public void close() throws IOException {
    losePower();
    for (Member member : former) {
      Files.deleteIfExists(NoteFile.pathOf(member));
    }
    for (SlowLine line : Stream.concat(lines.stream(), leads.stream()).toList()) {
      line.close();
    }
    witnesses.values().forEach(NettyHost::close);
  }
}
