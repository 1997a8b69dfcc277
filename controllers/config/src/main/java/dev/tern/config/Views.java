package dev.tern.config;

import dev.tern.model.Port;
import dev.tern.model.Resource;

/** Turns saved resources back into the fields that would save them. */
record Views(Resources store) {
  View of(Resource resource, Access access) {
    Fields fields =
        access.isOperator() ? withByNumber(resource, fields(resource)) : fields(resource);
    return new View(
        store.nameOf(resource), resource.revision(), access.visible(resource.kind(), fields));
  }

  /** What an operator reads of it, but for its {@link Notes}. */
  Fields asRead(Resource resource) {
    return withByNumber(resource, Schema.of(resource.kind()).ownFieldsOf(resource, store));
  }

  private static Fields withByNumber(Resource resource, Fields fields) {
    return resource instanceof Port port
            && port.ifaceId() != null
            && port.binding() != null
            && port.binding().byNumber()
        ? fields.with(PortSchema.BY_NUMBER, true)
        : fields;
  }

  Fields fields(Resource resource) {
    return Schema.of(resource.kind()).fieldsOf(resource, store);
  }
}
