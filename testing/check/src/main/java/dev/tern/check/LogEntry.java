package dev.tern.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tern.node.Digests;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * One line of a switch's log, with each rule reduced to hashes. It is reused from line to line and
 * scans the bytes in place, because a minute at full load is gigabytes of rules, none of which
 * needs JSON's escapes.
 */
final class LogEntry {
  private static final byte[] ACTIONS = " actions=".getBytes(US_ASCII);

  private interface RuleHandler {
    void accept(int start, int stop);
  }

  long timeUs;
  long from;
  long to;
  boolean boot;

  /** For each deleted rule, the hash of its table, priority and match. */
  final LongArrayList deleted = new LongArrayList();

  /** For each added rule, that hash and then the hash of its whole text. */
  final LongArrayList added = new LongArrayList();

  /** The {@link SharedRules} whose keys it deletes, and those that it adds. */
  final IntArrayList deletedNumbers = new IntArrayList();

  final IntArrayList addedNumbers = new IntArrayList();

  private final SharedRules shared;
  private byte[] line = new byte[0];
  private int at;
  private int end;

  LogEntry(SharedRules shared) {
    this.shared = shared;
  }

  /** How many rules it deletes and adds. */
  int size() {
    return deleted.size() + deletedNumbers.size() + added.size() / 2 + addedNumbers.size();
  }

  /** The hash by which expected and logged rules are compared. */
  static long hash(String rule) {
    return Digests.of(rule.getBytes(US_ASCII));
  }

  /** Throws {@link IllegalArgumentException} if the bytes are not an entry. */
  void parse(byte[] bytes, int start, int stop) {
    line = bytes;
    at = start;
    end = stop;
    timeUs = -1;
    from = -1;
    to = -1;
    boot = false;
    deleted.clear();
    added.clear();
    deletedNumbers.clear();
    addedNumbers.clear();
    expect('{');
    do {
      int name = string();
      String field = new String(line, name, at - 1 - name, US_ASCII);
      expect(':');
      switch (field) {
        case "time_us" -> timeUs = number();
        case "from" -> from = number();
        case "to" -> to = number();
        case "del" -> rules(this::deletion, deletedNumbers);
        case "add" -> rules(this::addition, addedNumbers);
        case "boot" -> boot = take('t') && take('r') && take('u') && take('e');
        default -> throw new IllegalArgumentException("unknown field " + field);
      }
    } while (take(','));
    expect('}');
    if (timeUs < 0 || (!boot && (from < 0 || to < 0))) {
      throw new IllegalArgumentException("a field is missing");
    }
  }

  private void rules(RuleHandler handler, IntArrayList numbers) {
    expect('[');
    if (take(']')) {
      return;
    }
    do {
      if (take('[')) {
        bitmap(numbers);
      } else {
        int start = string();
        handler.accept(start, at - 1);
      }
    } while (take(','));
    expect(']');
  }

  /** In {@code [FIRST,"DIGITS"]}, bit i of hex digit j stands for the number FIRST + 4j + i. */
  private void bitmap(IntArrayList numbers) {
    long next = number();
    expect(',');
    for (int digit = string(); digit < at - 1; digit++, next += 4) {
      for (int bits = HexFormat.fromHexDigit(line[digit]); bits != 0; bits &= bits - 1) {
        long number = next + Integer.numberOfTrailingZeros(bits);
        if (!shared.has(number)) {
          throw new IllegalArgumentException("no shared rule has the number " + number);
        }
        numbers.add((int) number);
      }
    }
    expect(']');
  }

  private void deletion(int start, int stop) {
    deleted.add(Digests.HASH.hashBytesToLong(line, start, stop - start));
  }

  private void addition(int start, int stop) {
    added.add(Digests.HASH.hashBytesToLong(line, start, actionsStart(start, stop) - start));
    added.add(Digests.HASH.hashBytesToLong(line, start, stop - start));
  }

  private int actionsStart(int start, int stop) {
    for (int i = start; i + ACTIONS.length <= stop; i++) {
      if (line[i] == ' '
          && Arrays.equals(line, i, i + ACTIONS.length, ACTIONS, 0, ACTIONS.length)) {
        return i;
      }
    }
    throw new IllegalArgumentException("an added rule has no actions");
  }

  /** Passes over a string and returns where its text starts. */
  private int string() {
    expect('"');
    int start = at;
    int i = start;
    while (i < end && line[i] != '"') {
      i++;
    }
    at = i;
    expect('"');
    return start;
  }

  private long number() {
    skipSpaces();
    int start = at;
    long value = 0;
    while (at < end && line[at] >= '0' && line[at] <= '9') {
      value = value * 10 + (line[at++] - '0');
    }
    if (at == start) {
      throw new IllegalArgumentException("expected a number");
    }
    return value;
  }

  private void expect(char next) {
    if (!take(next)) {
      throw new IllegalArgumentException("expected " + next);
    }
  }

  private boolean take(char next) {
    skipSpaces();
    boolean found = at < end && line[at] == next;
    at += found ? 1 : 0;
    return found;
  }

  private void skipSpaces() {
    while (at < end && line[at] == ' ') {
      at++;
    }
  }
}
