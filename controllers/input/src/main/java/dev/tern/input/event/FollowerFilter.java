package dev.tern.input.event;

import dev.tern.config.command.Altered;
import dev.tern.config.command.UpPorts;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.input.history.SavedChange;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * The part of the feed that a follower gets. A tenant is matched by key, so it sees nothing of an
 * earlier tenant of its name.
 *
 * @param switchKey the switch whose ports it follows, or {@link Resource#NO_KEY}
 */
record FollowerFilter(Access reader, int switchKey) {
  /** The topic of a change whose ports' switches are not known. */
  static final int ANY_SWITCH = Integer.MIN_VALUE;

  /** That of a follower who wants all. */
  static final int EVERYTHING = 0;

  /** A topic is a switch's key, or a tenant's negated. */
  static void topicsOf(SavedChange change, IntConsumer topics) {
    change.reach().tenants().forEach(key -> topics.accept(-key));
    change.reach().switches().forEach(topics::accept);
    if (change.placed() == null) {
      topics.accept(ANY_SWITCH);
    } else {
      change.placed().forEachSwitch(topics);
    }
  }

  static void topicsOf(UpPorts.Event event, IntConsumer topics) {
    topics.accept(-event.tenantKey());
    topics.accept(event.switchKey());
  }

  boolean wantsAll() {
    return !hasSwitch() && reader.isOperator();
  }

  int topic() {
    return hasSwitch() ? switchKey : wantsAll() ? EVERYTHING : -reader.key();
  }

  boolean hasSwitch() {
    return switchKey != Resource.NO_KEY;
  }

  /** A change's reach also has the tenants that it only touched. */
  boolean wants(SavedChange change, DecodedChanges decoded) {
    if (hasSwitch() && change.placed() != null) {
      return !change.placed().on(switchKey).isEmpty();
    }
    return wantsAll()
        || ((hasSwitch() || change.reach().tenants().contains(reader.key()))
            && !steps(change, decoded.of(change).steps()).isEmpty());
  }

  boolean wants(UpPorts.Event event) {
    return hasSwitch()
        ? event.switchKey() == switchKey
        : !event.handOver() && (reader.isOperator() || event.tenantKey() == reader.key());
  }

  /** What it is told of a change. If the ports' switches are not known, it hears of every port. */
  List<Altered.Step> steps(SavedChange change, List<Altered.Step> all) {
    if (hasSwitch() && change.placed() != null) {
      return change.placed().on(switchKey).intStream().mapToObj(all::get).toList();
    }
    return (reader.isOperator() ? all : ownSteps(all))
        .stream().filter(step -> !hasSwitch() || step.target().kind() == Kind.PORT).toList();
  }

  /** A change that deletes a tenant of the reader's name has made the reader's own after that. */
  private List<Altered.Step> ownSteps(List<Altered.Step> all) {
    List<Altered.Step> named =
        all.stream().filter(step -> step.target().owner().equals(reader.tenant())).toList();
    int formerEnds =
        named.lastIndexOf(
            new Altered.Step(Verb.DELETE, new ResourceName(Kind.TENANT, "", reader.tenant())));
    if (formerEnds < 0) {
      return named;
    }
    // What the former took along comes last.
    List<Altered.Step> own = new ArrayList<>();
    Set<ResourceName> made = new HashSet<>();
    for (Altered.Step step : named.subList(formerEnds + 1, named.size())) {
      if (step.verb() != Verb.DELETE) {
        made.add(step.target());
      }
      if (made.contains(step.target())) {
        own.add(step);
      }
    }
    return own;
  }
}
