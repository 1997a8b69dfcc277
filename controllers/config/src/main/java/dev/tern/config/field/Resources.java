package dev.tern.config.field;

import dev.tern.model.Kind;
import dev.tern.model.Resource;

/** Resources whose references all resolve among them. */
public interface Resources {
  /** The key must be in use. */
  Resource get(Kind kind, int key);

  /** The name of the resource with a key that is in use. */
  default String name(Kind kind, int key) {
    return get(kind, key).name();
  }

  /** Its {@code Notes}. */
  default Fields notes(Resource resource) {
    return Fields.EMPTY;
  }

  default ResourceName nameOf(Resource resource) {
    String tenant = resource.kind().inTenant() ? get(Kind.TENANT, resource.tenant()).name() : "";
    return new ResourceName(resource.kind(), tenant, resource.name());
  }
}
