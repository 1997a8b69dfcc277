package dev.tern.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** The rules that the logs of one folder name by number, as hashes of their text. */
final class SharedRules {
  private static final String FILE = "shared-rules.txt";

  /** No rule has this number. */
  static final int NONE = 0;

  private final LongArrayList keys = new LongArrayList();
  private final LongArrayList rules = new LongArrayList();
  private final IntArrayList firsts = new IntArrayList();
  private final Long2IntOpenHashMap firstByKey = new Long2IntOpenHashMap();

  /** Reads each folder's file once, and gives those of a log. Without a file there are none. */
  static Function<Path, SharedRules> of(Collection<Path> logs, Findings findings)
      throws IOException {
    var byFile = new HashMap<Path, SharedRules>();
    for (Path file : logs.stream().map(log -> log.resolveSibling(FILE)).distinct().toList()) {
      var shared = new SharedRules();
      byFile.put(file, shared);
      try (Stream<String> lines = Files.exists(file) ? Files.lines(file, US_ASCII) : Stream.of()) {
        lines
            .filter(line -> !shared.take(line))
            .forEach(line -> findings.add(Promise.EVIDENCE, file + " has a wrong line: " + line));
      }
    }
    return log -> Objects.requireNonNull(byFile.get(log.resolveSibling(FILE)));
  }

  /** Returns false if the line is no rule, or another has its number. */
  private boolean take(String line) {
    int quote = line.indexOf('"');
    if (quote == line.lastIndexOf('"')) {
      return true; // Its switch died while writing it, so no log may use the number.
    }
    String digits = line.substring(0, quote).strip();
    int actions = line.indexOf(" actions=", quote);
    if (actions < 0
        || digits.isEmpty()
        || digits.length() > 8
        || !digits.chars().allMatch(Character::isDigit)) {
      return false;
    }
    int number = Integer.parseInt(digits);
    long rule = LogEntry.hash(line.substring(quote + 1, line.length() - 1));
    if (number == NONE || has(number)) {
      return has(number) && rule(number) == rule;
    }
    while (firsts.size() <= number) {
      keys.add(0);
      rules.add(0);
      firsts.add(NONE);
    }
    long key = LogEntry.hash(line.substring(quote + 1, actions));
    firstByKey.putIfAbsent(key, number);
    keys.set(number, key);
    rules.set(number, rule);
    firsts.set(number, firstByKey.get(key));
    return true;
  }

  boolean has(long number) {
    return number > NONE && number < firsts.size() && firsts.getInt((int) number) != NONE;
  }

  /** The hash of a rule's table, priority and match. */
  long key(int number) {
    return keys.getLong(number);
  }

  long rule(int number) {
    return rules.getLong(number);
  }

  /** The number of the file's first rule with the same key. */
  int firstLike(int number) {
    return firsts.getInt(number);
  }

  /** The same by the key's hash, or {@link #NONE}. */
  int firstWithKey(long key) {
    return firstByKey.get(key);
  }
}
