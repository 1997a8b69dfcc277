package dev.tern.system.switches;

import static dev.tern.openflow.BundleControl.COMMIT;
import static dev.tern.openflow.FlowCommand.ADD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Cleanup;
import dev.tern.launcher.Node;
import dev.tern.launcher.Ports;
import dev.tern.launcher.Processes;
import dev.tern.launcher.Sites;
import dev.tern.launcher.SwitchRange;
import dev.tern.node.Json;
import dev.tern.openflow.Action;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Garbage;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Messages;
import dev.tern.openflow.RandomRules;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.system.Cli;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Simulated switches that share their rules answer and log as one that keeps its own. */
class SharedRulesTest {
  private static final int SHARING = 4;

  private final Ports ports = Ports.reserve(SHARING + 2);
  private final List<Node> nodes = new ArrayList<>();
  private final Cleanup kill = new Cleanup(() -> Processes.kill(nodes));
  @TempDir Path dir;

  /** The first two keep their own rules. */
  @BeforeEach
  void start() {
    Cli.run("--help").ok(); // Tells the launcher where the programs are.
    Sites here = Sites.one("127.0.0.1", null);
    new SwitchRange(0, 2, here, ports.base(), dir, false).nodes().forEach(this::startPatient);
    new SwitchRange(2, SHARING, here, ports.base() + 2, dir, true)
        .nodes()
        .forEach(this::startPatient);
  }

  /** A damaged message may leave a bundle open, whose expiry would depend on the clock. */
  private void startPatient(Node node) {
    var command = new ArrayList<>(node.command());
    command.addAll(List.of("--bundle-idle-ms", "3600000"));
    nodes.addAll(Processes.start(List.of(node.withCommand(command))));
  }

  @AfterEach
  void stop() {
    kill.close();
    ports.close();
  }

  @Test
  void racingSwitchesEachHoldWhatTheyWereSentAndNoMore() throws Exception {
    var plays = new ArrayList<Callable<List<Object>>>();
    nodes.forEach(node -> plays.add(() -> play(node, nodes.indexOf(node) % 2)));
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var outcomes = threads.invokeAll(plays);
      for (int i = 2; i < nodes.size(); i++) {
        assertThat(outcomes.get(i).get()).isEqualTo(outcomes.get(i % 2).get());
      }
    }
    assertThat(Files.readString(Path.of(nodes.getLast().log()))).contains("\"add\": [[");
  }

  /** Sends the same few rules as the other seed does, in other commands, some of them damaged. */
  private List<Object> play(Node node, int seed) throws IOException {
    var rules = new ArrayList<Rule>();
    for (Rule rule : new RandomRules(1).next(100)) {
      Rule bare = Rule.of(rule.table(), rule.priority(), rule.match());
      rules.addAll(List.of(rule, rule.withCookie(1), bare, bare.withCookie(2)));
    }
    var random = new Random(seed);
    try (var controller = new RawController(node)) {
      for (int step = 0; step < 5000; step++) {
        var rule = rules.get(random.nextInt(rules.size())).encode();
        switch (random.nextInt(20)) {
          case 0 -> controller.bundle(COMMIT).sync();
          case 1 -> controller.deleteByMask(rule.table(), random.nextInt(4), random.nextInt(4));
          case 2 -> {
            var add = Messages.bundleAdd(Unpooled.buffer(), 1, RawController.BUNDLE, ADD, rule);
            controller.raw(Garbage.from(ByteBufUtil.getBytes(add), random));
          }
          case 3, 4, 5, 6, 7, 8 -> {
            List<FlowCommand> commands = List.of(FlowCommand.values());
            controller.bundled(commands.get(random.nextInt(commands.size())), rule);
          }
          default -> controller.bundled(ADD, rule);
        }
      }
      return List.of(controller.table(), controller.transcript(), tablesByLog(node));
    }
  }

  /** A hash of the table after each line. */
  private List<Integer> tablesByLog(Node node) throws IOException {
    var texts = new HashMap<Integer, String>();
    for (String line : Files.readAllLines(dir.resolve("shared-rules.txt"))) {
      String[] parts = line.split(" ?\"", -1);
      if (parts.length == 3) {
        assertThat(texts.put(Integer.valueOf(parts[0]), parts[1])).isIn(null, parts[1]);
      }
    }
    Function<JsonNode, Stream<String>> spell =
        entry ->
            entry.isArray()
                ? numbers(entry.get(0).asInt(), entry.get(1).asString()).mapToObj(texts::get)
                : Stream.of(entry.asString());
    var table = new HashMap<String, String>();
    var hashes = new ArrayList<Integer>();
    for (String line : Files.readAllLines(Path.of(node.log()))) {
      JsonNode entry = Json.MAPPER.readTree(line);
      entry.path("del").valueStream().flatMap(spell).forEach(rule -> table.remove(key(rule)));
      entry.path("add").valueStream().flatMap(spell).forEach(rule -> table.put(key(rule), rule));
      hashes.add(table.hashCode());
    }
    return hashes;
  }

  private static IntStream numbers(int first, String hex) {
    return IntStream.range(0, 4 * hex.length())
        .filter(bit -> ((Character.digit(hex.charAt(bit / 4), 16) >> (bit % 4)) & 1) == 1)
        .map(bit -> first + bit);
  }

  private static String key(String rule) {
    return rule.split(" ", -1)[0];
  }

  @Test
  void aLongDumpShowsOneMomentAndComesBeforeLaterNotices() throws IOException {
    int count = 100_000;
    try (var reader = new RawController(nodes.getLast());
        var writer = new RawController(nodes.getLast())) {
      for (int i = 1; i <= count; i++) {
        writer.bundled(
            ADD, Rule.of(3, 4, Match.ANY.with(MatchField.REG0, i), Action.output(5)).encode());
      }
      writer.bundle(COMMIT).sync();
      reader.monitor(true).sync();
      var request = Messages.dumpFlows(Unpooled.buffer(), 1, Messages.ALL_TABLES);
      reader.raw(ByteBufUtil.getBytes(request)).flush();
      var replies = new ArrayList<>(List.of(reader.next()));
      assertThat(writer.deleteByMask(3, 0, 0).bundle(COMMIT).table()).isEmpty();
      replies.addAll(reader.sync());

      assertThat(replies).hasAtLeastOneElementOfType(Reply.Edits.class);
      assertThat(
              replies.stream()
                  .takeWhile(Reply.Flows.class::isInstance)
                  .mapToInt(part -> ((Reply.Flows) part).rules().size())
                  .sum())
          .isEqualTo(count);
    }
  }
}
