package dev.tern.model;

import java.util.Locale;

/** The kinds of resource. A kind refers only to itself and earlier kinds. The order is stored. */
public enum Kind {
  SWITCH("switches"),
  TENANT("tenants"),
  NETWORK("networks"),
  ROUTER("routers"),
  SUBNET("subnets"),
  SECURITY_GROUP("security-groups"),
  PORT("ports");

  private final String label = name().toLowerCase(Locale.ROOT);
  private final String collection;

  Kind(String collection) {
    this.collection = collection;
  }

  /** The kind's segment in a URL, such as {@code security-groups}. */
  public String collection() {
    return collection;
  }

  /** Whether resources of this kind live inside a tenant. */
  public boolean inTenant() {
    return this != SWITCH && this != TENANT;
  }

  /** The kind as the API spells it, such as {@code security_group}. */
  @Override
  public String toString() {
    return label;
  }
}
