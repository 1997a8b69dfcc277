package dev.tern.model;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A saved resource: immutable, with every default filled in and every reference resolved to a key.
 *
 * <p>Keys are positive, unique in the cluster among resources of a kind, and given out in rising
 * order. A name that is deleted and created again gets a new key. A key returns only after its
 * space has wrapped and every switch has moved past its deletion.
 */
public sealed interface Resource
    permits Switch,
        Tenant,
        ExternalNetwork,
        Network,
        Router,
        Subnet,
        SecurityGroup,
        Port,
        FloatingIp,
        LoadBalancer {
  /** The tenant that owns the switches and the external networks. */
  int SYSTEM_TENANT = 0;

  /** Stands for an optional reference that is not set. */
  int NO_KEY = 0;

  Kind kind();

  /** The owner's key: a tenant's own key, or {@link #SYSTEM_TENANT}. */
  int tenant();

  int key();

  String name();

  /** Rises with every write to the resource, and never repeats for a name. */
  long revision();

  /** Where it has a seat, each on another switch. These switches make up a tenant's span. */
  default List<Port.Binding> bindings() {
    return List.of();
  }

  /** Writes what follows the revision, as {@link ResourceCodec} describes. */
  void writeFields(ByteBuf out);

  /** This resource with the addition whose value comes next, or null if the tag is not known. */
  default @Nullable Resource withAddition(int tag, ByteBuf in) {
    return null;
  }
}
