package dev.tern.system.model.features;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;
import java.util.ArrayList;
import java.util.List;

/** All that the model knows. They furnish, settle and are offered a packet in this order. */
public final class Features {
  private Features() {}

  public static List<Feature> all() {
    return List.of(
        new Ipv4(),
        new Ipv6(),
        // Tenants and their interfaces
        new ExternalNetwork(),
        new Estates(),
        new Churn(),
        new Taps(),
        new Bursts(),
        new Witnesses(),
        // Protocols
        new Tcp(),
        new Udp(),
        new Ping(),
        new Portless(),
        // Paths
        new Balancer(),
        Fronts.INSIDE,
        Fronts.OUTSIDE,
        new Routed(),
        new Appliance(),
        new SharedAddress(),
        new Switched(),
        new PublicPrefix("a", "b"),
        new FloatingIp(),
        new SourceNat(),
        new Hairpin(),
        new Uplink(),
        // Placements
        Placements.ONE_SWITCH,
        Placements.TWO_SWITCHES,
        Placements.ON_THE_GATEWAY,
        Placements.OFF_THE_GATEWAY,
        Placements.FILTERED,
        Placements.UNFILTERED,
        // Packets within a conversation
        new Data(),
        new Tcp.Reset(),
        new Tcp.ReusedPorts(),
        new Fragments(),
        new Oversize(),
        new Errors(),
        // Packets outside conversations
        new OddPackets(),
        new Arp(),
        new Solicitations(),
        new ExtensionHeaders(),
        new RivalPorts(),
        new Associations(),
        new CarelessGuests(),
        new Services(),
        // Upheavals
        new Revocation(),
        new ColdMigration(),
        new LiveMigration(),
        new Readdressing(),
        new Replacement(),
        new SharedAddress.Handover(),
        new FloatingIp.Move(),
        new SourceNat.Change(),
        new PublicPrefix.Change(),
        new ExternalNetwork.Failover(),
        new Pools(),
        new Forgetting(),
        new Restart(),
        new AbsentAgent(),
        new Lag());
  }

  /** The same, with each estate's network {@code a} on a VLAN. */
  public static List<Feature> onProviderNetworks() {
    var segments = new Segments();
    var features = new ArrayList<Feature>();
    for (Feature each : all()) {
      if (each instanceof Estates) {
        features.add(segments);
      } else if (each instanceof Switched) {
        features.addAll(List.of(new Machines(), new AttachedRouter()));
      }
      if (each instanceof PublicPrefix) { // A provider network keeps the prefix of its segment.
        features.add(new PublicPrefix("b"));
      } else if (!segments.refuses().contains(each.name())) {
        features.add(each);
      }
    }
    return features;
  }

  /** The same as {@link #all}, with broadcast and open ports in the estates. */
  public static List<Feature> withFloods() {
    var features = new ArrayList<Feature>();
    for (Feature each : all()) {
      features.add(each);
      if (each instanceof Estates) {
        features.add(new Floods());
      }
    }
    return features;
  }

  /** Those that upheavals strike at. */
  public static List<Machine> guests(World world) {
    return Estates.guests(world).toList();
  }
}
