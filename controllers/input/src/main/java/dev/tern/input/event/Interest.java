package dev.tern.input.event;

import dev.tern.config.command.Altered;
import dev.tern.config.command.UpPorts;
import dev.tern.config.schema.Access;
import dev.tern.input.history.SavedChange;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * The part of the feed that a follower gets. A tenant is matched by key, so it sees nothing of an
 * earlier tenant of its name.
 *
 * @param switchKey the switch whose ports it follows, or {@link Resource#NO_KEY}
 */
record Interest(Access reader, int switchKey) {
  /** Whom a stretch of the feed may concern. */
  static final class Concerned {
    private final IntSet tenants = new IntOpenHashSet();
    private final IntSet switches = new IntOpenHashSet();
    private boolean any;
    private boolean allSwitches;

    void add(SavedChange change) {
      any = true;
      tenants.addAll(change.reach().tenants());
      switches.addAll(change.reach().switches());
      if (change.placed() == null) {
        allSwitches = true;
      } else {
        change.placed().forEach(at -> switches.add(at.switchKey()));
      }
    }

    void add(UpPorts.Event event) {
      any = true;
      tenants.add(event.tenantKey());
      switches.add(event.switchKey());
    }

    boolean includes(Interest interest) {
      return interest.hasSwitch()
          ? allSwitches || switches.contains(interest.switchKey)
          : interest.reader.isOperator() ? any : tenants.contains(interest.reader.key());
    }
  }

  boolean hasSwitch() {
    return switchKey != Resource.NO_KEY;
  }

  boolean wants(SavedChange change) {
    if (!hasSwitch()) {
      return reader.isOperator() || change.altersFor(reader);
    }
    return change.placed() == null
        ? !steps(change).isEmpty()
        : change.placed().stream().anyMatch(at -> at.switchKey() == switchKey);
  }

  boolean wants(UpPorts.Event event) {
    return hasSwitch()
        ? event.switchKey() == switchKey
        : reader.isOperator() || event.tenantKey() == reader.key();
  }

  /** What it is told of a change. If the ports' switches are not known, it hears of every port. */
  List<Altered.Step> steps(SavedChange change) {
    List<Altered.Step> all = change.altered().steps(change.change().ops());
    if (hasSwitch() && change.placed() != null) {
      return change.placed().stream()
          .filter(at -> at.switchKey() == switchKey)
          .distinct()
          .map(at -> all.get(at.step()))
          .toList();
    }
    return all.stream()
        .filter(step -> !hasSwitch() || step.target().kind() == Kind.PORT)
        .filter(step -> reader.isOperator() || step.target().owner().equals(reader.tenant()))
        .toList();
  }
}
