package dev.tern.config;

import dev.tern.model.Port;
import dev.tern.model.Resource;

/** Turns saved resources back into the fields that would save them. */
record Views(Resources store) {
  View of(Resource resource, Access access) {
    Fields fields = fields(resource);
    if (resource instanceof Port port
        && port.ifaceId() != null
        && port.binding() != null
        && port.binding().byNumber()
        && access.isOperator()) {
      fields = fields.with(PortSchema.BY_NUMBER, true);
    }
    return new View(
        store.nameOf(resource), resource.revision(), access.visible(resource.kind(), fields));
  }

  Fields fields(Resource resource) {
    return Schema.of(resource.kind()).fieldsOf(resource, store);
  }
}
