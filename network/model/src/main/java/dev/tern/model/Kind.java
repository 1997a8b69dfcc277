package dev.tern.model;

import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * The kinds of resource, each with its stored id, its collection, the {@link FeatureLevel} that
 * brought it, its limit, and its reader. A kind refers only to itself and to those above it.
 */
public enum Kind implements StoredId {
  SWITCH(0, "switches", FeatureLevel.FIRST, 1_000_000, Switch::read),
  TENANT(1, "tenants", FeatureLevel.FIRST, 1_000_000, Tenant::read),
  EXTERNAL_NETWORK(7, "external-networks", FeatureLevel.GUESTS, 1_000, ExternalNetwork::read),
  NETWORK(2, "networks", FeatureLevel.FIRST, 10_000, Network::read),
  ROUTER(3, "routers", FeatureLevel.FIRST, 10_000, Router::read),
  SUBNET(4, "subnets", FeatureLevel.FIRST, 10_000, Subnet::read),
  SECURITY_GROUP(5, "security-groups", FeatureLevel.FIRST, 10_000, SecurityGroup::read),
  PORT(6, "ports", FeatureLevel.FIRST, 128_000, Port::read),
  FLOATING_IP(8, "floating-ips", FeatureLevel.GUESTS, 10_000, FloatingIp::read),
  LOAD_BALANCER(9, "load-balancers", FeatureLevel.REGION, 1_000, LoadBalancer::read);

  /** Every stored id is below this. */
  public static final int IDS = 63;

  private static final int PORTS_BEFORE_REGION = 20_000;

  private static final StoredIds<Kind> BY_ID = new StoredIds<>("kind", List.of(values()));

  /** Reads what {@link Resource#writeFields} wrote, up to any additions. */
  interface Reader {
    Resource read(int tenant, int key, String name, long revision, ByteBuf in);
  }

  private final String label = name().toLowerCase(Locale.ROOT);
  private final int id;
  private final String collection;
  private final int level;
  private final int limit;

  @SuppressWarnings("ImmutableEnumChecker") // A static method.
  final Reader reader;

  Kind(int id, String collection, int level, int limit, Reader reader) {
    this.id = Objects.checkIndex(id, IDS);
    this.collection = collection;
    this.level = level;
    this.limit = limit;
    this.reader = reader;
  }

  /** Reads a stored id. */
  public static Kind read(ByteBuf in) {
    return BY_ID.read(in);
  }

  public static Kind withId(int id) {
    return BY_ID.get(id);
  }

  @Override
  public int id() {
    return id;
  }

  public int level() {
    return level;
  }

  /**
   * How many a tenant may have, or the cluster if they are in no tenant. Logs are replayed under
   * this number, so it can change only with the feature level.
   */
  public int limit(int atLevel) {
    return this == PORT && !Feature.LARGE_TENANTS.at(atLevel) ? PORTS_BEFORE_REGION : limit;
  }

  /** The kind's segment in a URL, such as {@code security-groups}. */
  public String collection() {
    return collection;
  }

  /** The kind's member in a quota, such as {@code security_groups}. */
  public String plural() {
    return collection.replace('-', '_');
  }

  /** Whether resources of this kind live inside a tenant. */
  public boolean inTenant() {
    return this != TENANT && !forOperators();
  }

  /** Whether only operators see resources of this kind. */
  public boolean forOperators() {
    return this == SWITCH || this == EXTERNAL_NETWORK;
  }

  /** Whether a delete can take along, or let go, what refers to the resource. */
  public boolean cascades() {
    return this == SWITCH || this == TENANT;
  }

  /** The kind as the API spells it, such as {@code security_group}. */
  @Override
  public String toString() {
    return label;
  }
}
