package dev.tern.system.model;

import dev.tern.client.TernClient;
import dev.tern.system.stacks.Site;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * The leader takes a balancer's members for down while their switch does not answer, at times of
 * its own. So no choice of a member is judged in a round in which it has, and a slow machine only
 * draws less.
 */
final class Health {
  private final World world;
  private final TernClient client;
  private List<JsonNode> balancers = List.of();
  private boolean noticed;

  Health(World world, TernClient client) {
    this.world = world;
    this.client = client;
  }

  /** Waits until the members on a switch that was away are back, if it is. */
  void beginRound() {
    noticed = false;
    Site.await(
        "only draining members are down",
        () -> {
          balancers = read();
          return world.lagging() || (balancers.stream().allMatch(Health::settled) && installed());
        });
  }

  private static boolean settled(JsonNode balancer) {
    return balancer.path("down_members").size() == balancer.path("draining_members").size();
  }

  private boolean installed() {
    JsonNode newest = client.get("/v1/status").get("committed");
    return client
        .get("/v1/groups/" + newest + "?wait=installed&timeout=1s")
        .get("installed")
        .asBoolean();
  }

  private List<JsonNode> read() {
    return world
        .intent()
        .all("load_balancer")
        .map(each -> "/v1/tenants/%s/load-balancers".formatted(Intent.text(each, "tenant")))
        .distinct()
        .flatMap(path -> client.get(path).get("items").valueStream())
        .toList();
  }

  /**
   * Asks whether the leader has changed a balancer in this round, though no switch is held back.
   */
  boolean upset() {
    noticed = noticed || (!world.lagging() && !read().equals(balancers));
    return noticed;
  }

  boolean noticed() {
    return noticed;
  }
}
