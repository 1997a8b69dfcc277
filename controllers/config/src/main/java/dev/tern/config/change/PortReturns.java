package dev.tern.config.change;

import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.ResourceName;
import dev.tern.config.field.Resources;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.Schema;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Former;
import dev.tern.config.store.Guests;
import dev.tern.config.store.Guests.Sighting;
import dev.tern.config.store.WayBack;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of a reverted port that is for operators to set: which guest it serves, where, and under
 * which lock and limits. Those follow the guest, whichever port has had it since.
 */
final class PortReturns {
  private static final List<Field<?>> PLACEMENT =
      Schema.of(Kind.PORT).fields.members().stream().filter(field -> field.operatorsOnly).toList();

  private static final List<Field<?>> REACH =
      List.of(
          PortSchema.SUBNET,
          PortSchema.SECURITY_GROUPS,
          PortSchema.FILTERED,
          PortSchema.ANTI_SPOOFING,
          PortSchema.PAIRS);

  private static final List<Field<?>> ADDRESSES =
      List.of(PortSchema.IP, PortSchema.IP6, PortSchema.MAC);

  /** Stands for a name whose resource has been deleted. */
  private static final String GONE = "";

  private final WayBack way;
  private final Catalog now;
  private final Guests guests;
  private final boolean byOperator;
  private final boolean keepsPlacement;
  private final BiConsumer<ResourceName, String> shortfalls;
  private final Set<Claim> ofports = new HashSet<>();

  PortReturns(
      WayBack way,
      boolean byOperator,
      boolean keepsPlacement,
      BiConsumer<ResourceName, String> shortfalls) {
    this.way = way;
    this.now = way.now();
    this.guests = way.guests();
    this.byOperator = byOperator;
    this.keepsPlacement = keepsPlacement || !byOperator;
    this.shortfalls = shortfalls;
  }

  /**
   * What to write for a port.
   *
   * @param was its fields then
   * @param has those of the port that has its name now, or none
   */
  Fields fieldsOf(ResourceName name, Port old, Fields was, Fields has) {
    Port present = (Port) now.find(name);
    Port last = keepsPlacement ? way.lastOf(old) : null;
    String id = (last == null ? old : last).ifaceId();
    List<Fields> restraints = new ArrayList<>(List.of(has));
    Fields latest = has;
    boolean stays = keepsPlacement;
    if (id == null
        || (present != null
            && (id.equals(present.ifaceId()) || (keepsPlacement && last == null)))) {
      if (!byOperator && last != null && has.get(PortSchema.SWITCH) == null) {
        noteUnbound(name, was);
      }
    } else if (keepsPlacement && present != null && isSpokenFor(present, has)) {
      shortfalls.accept(name, "it was deleted, and another port has taken its place");
    } else {
      Sighting guest = guests.latestOf(id, name);
      if (!guest.own() && byOperator) {
        // If the other tenant still has it, the state machine refuses the revert.
        if (now.portsWithId(id).isEmpty()) {
          shortfalls.accept(name, "its interface has been another tenant's since");
          stays = true;
        }
      } else if (byOperator || (isItsOwnDelete(guest, name) && !guests.mayHavePassedOn(id))) {
        latest = fieldsOf(guest);
      } else {
        noteUnbound(name, was);
      }
      guests.namesakesSince(id, name).forEach(each -> restraints.add(fieldsOf(each)));
      if (guest.own()) {
        restraints.add(fieldsOf(guest));
      }
    }
    Fields fields =
        restrained(has.getOr(PortSchema.LOCKED, false) ? confined(was, has) : was, restraints);
    if (!fields.equals(was)) {
      shortfalls.accept(name, RevertPlan.RESTRAINED);
    }
    return placed(name, fields, stays ? latest : fields, latest, has);
  }

  private void noteUnbound(ResourceName name, Fields was) {
    if (was.get(PortSchema.SWITCH) != null) {
      shortfalls.accept(name, "only an operator can bind it again");
    }
  }

  /** A later port that is only a name, as a tenant makes one, gives way to the earlier guest. */
  private static boolean isSpokenFor(Port present, Fields has) {
    return present.binding() != null || has.getOr(PortSchema.LOCKED, false);
  }

  /** A tenant undoes only its own delete, and takes no guest that another port has had since. */
  private static boolean isItsOwnDelete(Sighting guest, ResourceName name) {
    return guest.deleted()
        && guest.former().writer() == Former.Writer.TENANT
        && guest.port().name().equals(name.name());
  }

  /** With today's names for what it refers to. */
  private Fields fieldsOf(Sighting sighting) {
    var stillThere =
        new Resources() {
          @Override
          public Resource get(Kind kind, int key) {
            return now.get(kind, key);
          }

          @Override
          public String name(Kind kind, int key) {
            return now.find(kind, key) == null ? GONE : now.name(kind, key);
          }
        };
    return RevertPlan.writable(sighting.port(), stillThere, sighting.former().notes());
  }

  /** An operator may have put a locked port where it can do no harm. */
  private static Fields confined(Fields was, Fields has) {
    Fields fields = taking(REACH, has, was);
    return was.sameIn(has, PortSchema.SUBNET) ? fields : taking(ADDRESSES, has, fields);
  }

  /** It is locked if any of the forms is, and has the lowest of each of their limits. */
  private static Fields restrained(Fields was, List<Fields> forms) {
    Fields fields = was.with(PortSchema.LOCKED, null).with(PortSchema.LIMITS, null);
    for (Fields form : forms) {
      if (form.getOr(PortSchema.LOCKED, false)) {
        fields = fields.with(PortSchema.LOCKED, true);
        fields =
            form.getOr(PortSchema.ENABLED, true) ? fields : fields.with(PortSchema.ENABLED, false);
      }
      Fields limits = form.get(PortSchema.LIMITS);
      if (limits != null) {
        fields =
            fields.with(
                PortSchema.LIMITS,
                PortSchema.lowerOf(limits, fields.getOr(PortSchema.LIMITS, limits)));
      }
    }
    return fields;
  }

  /**
   * Gives a port a place, as far as it can have that.
   *
   * @param latest where its guest is, or was last
   */
  private Fields placed(
      ResourceName name, Fields wanted, Fields chosen, Fields latest, Fields has) {
    Resource present = now.find(name);
    Fields place = chosen;
    if (servesAnother(latest, place)) {
      shortfalls.accept(name, "it serves another instance now, so it stays where that is");
      place = latest;
    }
    if (isGone(place.get(PortSchema.SWITCH))) {
      shortfalls.accept(name, "its switch has been deleted");
      place =
          present != null && place.sameIn(has, PortSchema.IFACE_ID)
              ? has
              : taking(List.of(PortSchema.SWITCH, PortSchema.OFPORT), Fields.EMPTY, place);
    }
    Fields fields = taking(PLACEMENT, place, wanted);
    // A migration is the hypervisors' doing: an old one is over, and a present one goes on.
    String destination = latest.get(PortSchema.MIGRATING_TO);
    boolean stays =
        fields.get(PortSchema.SWITCH) != null && fields.sameIn(latest, PortSchema.SWITCH);
    fields =
        fields.with(PortSchema.MIGRATING_TO, stays && !isGone(destination) ? destination : null);
    return hasItsOfport(fields, present)
        ? fields
        : fields.with(
            PortSchema.OFPORT,
            fields.sameIn(has, PortSchema.SWITCH) ? has.get(PortSchema.OFPORT) : null);
  }

  /** Whether the guest that has the interface would then ask for metadata as an earlier one. */
  private static boolean servesAnother(Fields latest, Fields place) {
    return place.get(PortSchema.SWITCH) != null
        && (latest.get(PortSchema.SWITCH) != null || latest.get(PortSchema.INSTANCE_ID) != null)
        && latest.sameIn(place, PortSchema.IFACE_ID)
        && !(latest.sameIn(place, PortSchema.INSTANCE_ID)
            && latest.sameIn(place, PortSchema.PROJECT_ID));
  }

  private boolean isGone(@Nullable String switchName) {
    return switchName != null && now.find(ResourceName.ofSwitch(switchName)) == null;
  }

  /** No guest knows its ofport, so one that another port has taken is no reason to refuse. */
  private boolean hasItsOfport(Fields port, @Nullable Resource present) {
    String switchName = port.get(PortSchema.SWITCH);
    Integer ofport = port.get(PortSchema.OFPORT);
    if (switchName == null || ofport == null) {
      return true;
    }
    Resource node = Objects.requireNonNull(now.find(ResourceName.ofSwitch(switchName)));
    Claim claim = PortSchema.OFPORTS.claim(node.key(), ofport);
    Resource owner = now.owner(claim);
    return (owner == null || owner.equals(present)) && ofports.add(claim);
  }

  static Fields taking(List<Field<?>> some, Fields from, Fields into) {
    Fields fields = into;
    for (Field<?> field : some) {
      fields = fields.with(field, null).orFrom(from, field);
    }
    return fields;
  }
}
