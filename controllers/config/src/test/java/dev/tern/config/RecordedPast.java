package dev.tern.config;

import dev.tern.config.command.Group;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Former;
import dev.tern.config.store.Past;
import dev.tern.config.store.Rewind;
import dev.tern.node.ArrayBuf;
import dev.tern.node.Wire;
import dev.tern.stream.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** One member's past, in memory. */
final class RecordedPast implements Past {
  private record Step(long from, List<Former> formers, boolean leap) {}

  private final TreeMap<Long, Step> steps = new TreeMap<>();
  long held;
  long mostHeld;

  void add(Group group) {
    long to = group.position().group();
    steps.put(to, new Step(to - 1, stored(group.formers()), false));
  }

  /** Forgets the groups between two states, as if the member had been sent the later one. */
  void leap(Catalog from, Catalog to) {
    long first = from.position().group();
    long last = to.position().group();
    List<Former> formers = new ArrayList<>();
    Rewind.between(from, to, formers::add);
    steps.subMap(first, false, last, true).clear();
    if (first < last) {
      steps.put(last, new Step(first, stored(formers), true));
    }
  }

  private static List<Former> stored(List<Former> formers) {
    return formers.stream()
        .map(it -> Former.read(ArrayBuf.of(Wire.toBytes(it::write)), it.owner()))
        .toList();
  }

  @Override
  public void read(Position from, long group, Reader reader) {
    for (long at = from.group(); at > group && !reader.hasEnough(); at = steps.get(at).from) {
      Step step = steps.get(at);
      if (step == null || step.from < group) {
        throw new Refusal(Code.GONE, "it lacks group " + group + "; ask another");
      }
      if (step.leap) {
        reader.leap();
      }
      step.formers.reversed().stream()
          .filter(former -> reader.wants(former.owner()) && reader.mayNeed(former))
          .toList()
          .forEach(reader::undo);
      reader.groupUndone();
    }
  }

  @Override
  public void hold(long bytes) {
    held += bytes;
    mostHeld = Math.max(mostHeld, held);
  }
}
