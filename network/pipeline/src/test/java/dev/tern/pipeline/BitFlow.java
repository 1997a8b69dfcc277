package dev.tern.pipeline;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Table;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Follows one bit of a register through the tables. It takes any rule of a table to be possible, so
 * it may find more than packets can bring about.
 */
final class BitFlow {
  private static final List<MatchField> HALVES =
      List.copyOf(EnumSet.range(MatchField.REG0, MatchField.REG15));
  private static final List<MatchField> WHOLE =
      List.copyOf(EnumSet.range(MatchField.XREG0, MatchField.XREG7));

  /**
   * What the bit holds.
   *
   * @param spoiler the table that has written something else over the followed value, if any
   */
  private record Held(boolean written, Table spoiler) {
    static final Held NOTHING = new Held(false, null);
    static final Held VALUE = new Held(true, null);
  }

  private record Call(Table table, Held held) {}

  /** For each table that reads the bit, those that may have spoiled the value by then. */
  final Map<Table, Set<Table>> spoilers = new EnumMap<>(Table.class);

  private final Map<Table, List<Rule>> rules;
  private final Slice bit;
  private final Set<Table> writers;
  private final Map<Call, Set<Held>> results = new HashMap<>();

  /** Follows what these tables write. */
  BitFlow(List<Rule> rules, Slice bit, Set<Table> writers) {
    this.rules = rules.stream().collect(Collectors.groupingBy(rule -> Table.withId(rule.table())));
    this.bit = bit;
    this.writers = writers;
    call(Table.ENTER.id(), Held.NOTHING);
    // The agent also sends packets of its own.
    call(Table.RESUME.id(), Held.NOTHING);
    Map<Call, Set<Held>> before;
    do {
      before = Map.copyOf(results);
      before.keySet().forEach(call -> results.put(call, visit(call.table, call.held)));
    } while (!before.equals(results));
  }

  private Set<Held> call(int table, Held held) {
    return results.computeIfAbsent(new Call(Table.withId(table), held), _ -> Set.of());
  }

  private Set<Held> visit(Table table, Held held) {
    List<Rule> own = rules.getOrDefault(table, List.of());
    Set<Held> after = new HashSet<>();
    if (own.stream().noneMatch(rule -> rule.match().equals(Match.ANY))) {
      after.add(held);
    }
    for (Rule rule : own) {
      if (rule.match().terms().stream().anyMatch(this::covers)) {
        read(table, bit, held);
      }
      after.addAll(run(table, rule.actions(), held));
    }
    return after;
  }

  private Set<Held> run(Table table, List<Action> actions, Held start) {
    Set<Held> now = Set.of(start);
    for (int at = 0; at < actions.size(); at++) {
      int past = Math.min(at + Segments.AFRESH.size(), actions.size());
      if (actions.subList(at, past).equals(Segments.AFRESH)) {
        now = Set.of(Held.NOTHING); // It is as at the start of table 0.
        at = past - 1;
        continue;
      }
      Action action = actions.get(at);
      int end = endOfKeeping(actions, at);
      if (end > at) {
        List<Action> between = actions.subList(at + 1, end);
        now.forEach(held -> run(table, between, held));
        at = end;
        continue;
      }
      now =
          now.stream()
              .flatMap(held -> run(table, action, held).stream())
              .collect(Collectors.toSet());
    }
    return now;
  }

  /** Where the bit is put back, if this action saves it. Otherwise -1. */
  private int endOfKeeping(List<Action> actions, int at) {
    return actions.get(at) instanceof Action.Push(Slice saved) && overlap(saved, bit)
        ? actions.lastIndexOf(new Action.Pop(saved))
        : -1;
  }

  private Set<Held> run(Table table, Action action, Held held) {
    return switch (action) {
      case Action.SetField set -> covers(set.term()) ? write(table, bit, held) : Set.of(held);
      case Action.Pop(Slice to) -> write(table, to, held);
      case Action.CheckLength(int _, Slice to) -> write(table, to, held);
      case Action.Push(Slice from) -> Set.of(read(table, from, held));
      case Action.OutputField(Slice from) -> Set.of(read(table, from, held));
      case Action.Move(Slice from, Slice to) -> write(table, to, read(table, from, held));
      case Action.Resubmit(int next) -> call(next, held);
      case Action.GotoTable(int next) -> call(next, held);
      case Action.Clone(List<Action> nested) -> {
        run(table, nested, held);
        yield Set.of(held);
      }
      case Action.Ct ct -> {
        if (ct.zoneField() != null) {
          read(table, ct.zoneField(), held);
        }
        run(table, ct.exec(), held);
        if (ct.table() != Action.Ct.NO_TABLE) {
          call(ct.table(), held);
        }
        yield Set.of(held);
      }
      default -> Set.of(held);
    };
  }

  private Set<Held> write(Table table, Slice to, Held held) {
    if (!overlap(to, bit)) {
      return Set.of(held);
    }
    return Set.of(
        writers.contains(table)
            ? Held.VALUE
            : held.equals(Held.VALUE) ? new Held(true, table) : held);
  }

  private Held read(Table table, Slice from, Held held) {
    if (overlap(from, bit)) {
      Set<Table> found = spoilers.computeIfAbsent(table, _ -> EnumSet.noneOf(Table.class));
      if (held.spoiler != null) {
        found.add(held.spoiler);
      }
    }
    return held;
  }

  private boolean covers(Match.Term term) {
    int place = start(bit) - start(term.field().all());
    return overlap(term.field().all(), bit) && (term.mask() >>> place & 1) != 0;
  }

  static boolean overlap(Slice one, Slice other) {
    return home(one) == home(other)
        && start(one) < start(other) + other.bits()
        && start(other) < start(one) + one.bits();
  }

  /** The register of 64 bits that holds one of 32, or else the slice's own field. */
  private static MatchField home(Slice slice) {
    int index = registerIndex(slice.field());
    return index < 0 ? slice.field() : WHOLE.get(index / 2);
  }

  private static int start(Slice slice) {
    int index = registerIndex(slice.field());
    return slice.offset() + (index >= 0 && index % 2 == 0 ? Integer.SIZE : 0);
  }

  private static int registerIndex(MatchField field) {
    return HALVES.indexOf(field);
  }
}
