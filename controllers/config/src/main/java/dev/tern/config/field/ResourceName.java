package dev.tern.config.field;

import dev.tern.model.Kind;
import java.util.Comparator;

/**
 * What callers know a resource by.
 *
 * @param tenant empty for a switch or a tenant
 */
public record ResourceName(Kind kind, String tenant, String name)
    implements Comparable<ResourceName> {
  private static final Comparator<ResourceName> ORDER =
      Comparator.comparing(ResourceName::name)
          .thenComparing(ResourceName::tenant)
          .thenComparing(ResourceName::kind);

  public static ResourceName ofSwitch(String name) {
    return new ResourceName(Kind.SWITCH, "", name);
  }

  public static ResourceName ofTenant(String name) {
    return new ResourceName(Kind.TENANT, "", name);
  }

  /** The name of the tenant that this is or belongs to; empty for a switch. */
  public String owner() {
    return kind == Kind.TENANT ? name : tenant;
  }

  /** What a reference from this resource stands for. */
  public ResourceName referent(Kind to, String called) {
    return new ResourceName(to, to.inTenant() ? tenant : "", called);
  }

  /** Names count up alike (t1/p32, t2/p22), which a record's own hash would pile up. */
  @Override
  public int hashCode() {
    return (tenant.hashCode() * 0x9e3779b1 + name.hashCode()) * 0x9e3779b1
        + kind.collection().hashCode();
  }

  /**
   * Anyone can choose names with one hash. A hash map keeps those in a tree, if it has an order.
   */
  @Override
  public int compareTo(ResourceName other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return kind + " " + (tenant.isEmpty() ? "" : tenant + "/") + name;
  }
}
