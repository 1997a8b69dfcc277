package dev.tern.system.model;

import dev.tern.system.Fabric.Plug;
import dev.tern.system.model.Intent.Machine;
import java.util.List;
import java.util.Optional;

/** Somebody who sends packets. */
public sealed interface Party {
  /** Where its frames enter the switches now. */
  List<Plug> plugs(World world);

  /** The longest packet that it sends. */
  default int mtu(World world) {
    return World.LEAST_MTU;
  }

  /** A virtual machine. It follows its port, and stays where it was when that is gone. */
  record Guest(Machine was) implements Party {
    public Machine now(World world) {
      return world.lastSeen(was.label());
    }

    /** The port that has taken its name. */
    Optional<Guest> heir(World world) {
      return world
          .intent()
          .named(was.tenant(), was.name())
          .filter(port -> !port.label().equals(was.label()))
          .map(Guest::new);
    }

    @Override
    public List<Plug> plugs(World world) {
      return world.plugging().find(world.runsOn(now(world)), was.label()).stream().toList();
    }

    @Override
    public int mtu(World world) {
      Intent intent = world.intent();
      return intent
          .labelled(was.label())
          .map(port -> intent.mtu(port.tenant(), port.network()))
          .orElse(World.LEAST_MTU);
    }

    @Override
    public String toString() {
      return was.toString();
    }
  }

  /** Whatever is behind one interface. */
  record At(Plug plug) implements Party {
    @Override
    public List<Plug> plugs(World world) {
      return world.plugging().label(plug).isPresent() ? List.of(plug) : List.of();
    }
  }

  /**
   * A physical machine on a VLAN. Its switches have learned where its partner's MAC is.
   *
   * @param partner a guest of that segment, or none for the router
   */
  record Neighbour(int vlan, Optional<Machine> partner) implements Party {
    /** Where routers meet the machines. */
    public static final String GATEWAY = "hv-0";

    @Override
    public List<Plug> plugs(World world) {
      return List.of(
          world.plugging().trunks().plug(partner.map(world::runsOn).orElse(GATEWAY), vlan));
    }

    @Override
    public int mtu(World world) {
      return 1450;
    }

    @Override
    public String toString() {
      return "a machine on VLAN " + vlan;
    }
  }

  /** The external network is a hub: every gateway gets all that it sends. */
  record Outside() implements Party {
    @Override
    public List<Plug> plugs(World world) {
      return world.plugging().uplinks();
    }

    @Override
    public int mtu(World world) {
      return 1500;
    }

    @Override
    public String toString() {
      return "the outside";
    }
  }
}
