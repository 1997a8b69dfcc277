package dev.tern.config.schema;

import dev.tern.config.field.Fields;
import dev.tern.config.field.Resources;
import dev.tern.model.Port;
import dev.tern.model.Resource;

/** Turns saved resources back into the fields that would save them. */
public record Views(Resources store) {
  public View of(Resource resource, Access access) {
    Fields fields =
        access.isOperator() ? withByNumber(resource, fields(resource)) : fields(resource);
    return new View(
        store.nameOf(resource), resource.revision(), access.visible(resource.kind(), fields));
  }

  /** What an operator reads of it, but for its {@code Notes}. */
  public Fields asRead(Resource resource) {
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

  public Fields fields(Resource resource) {
    return fields(resource, store.notes(resource));
  }

  public Fields fields(Resource resource, Fields notes) {
    Fields own = Schema.of(resource.kind()).ownFieldsOf(resource, store);
    return notes.isEmpty() ? own : own.withChanges(notes);
  }
}
